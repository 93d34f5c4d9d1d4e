# After `start`, a script's `run` on another node missed a mount that was lost under its rank on a third
Case: `verdict-far-script-run-misses-lost-mount`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of the fix.

**How it showed.** That `run` exited 0. A batch job was already ended for it, so the case had come to pass. With `salloc` in place of `sbatch` it still showed.

**Cause.** Away from the launcher's machine a script has no shims, so its ranks are not wrapped. The node found such a rank at the loss, but blamed only the runs of wrapped ones.

**Fix.** It also blames the runs that the found processes' variables name. [A mount that is lost between two steps](far-script-run-misses-mount-lost-between-steps.md) remains.

**Test.** `TestALostMountFailsTheRunOfARankThatIsNotWrapped` failed without the fix.

**Runs.** The case is right 5 of 5. With `salloc` it was wrong 1 of 1 before, and right 5 of 5 after, on Slurm 22.05 and 24.11. A sixth run's set-up failed for lack of process IDs.
