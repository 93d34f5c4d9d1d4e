# `SLURM_WORKING_DIR` in a directory in place failed `mpirun` at a site on Slurm 22.05
Case: `site-working-dir-variable-fails-mpirun`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "An ORTE daemon has unexpectedly failed". It was in no release.

**Cause.** Since [site-working-dir-variable-runs-step-in-tmp](site-working-dir-variable-runs-step-in-tmp.md) the prolog reads that variable, and so refused the step of the daemons. `run` moved that step only by `SLURM_REMOTE_CWD`, which the other outranks.

**Fix.** `run` changes `SLURM_WORKING_DIR` if it is set, and the wrapper gives ranks its value back. A user's own `SLURM_REMOTE_CWD` is still left alone, and by the tester's note fails in the same way.

**Test.** `TestDaemonsStartElsewhereByTheVariableThatSrunTakes`. The case was right 5 times of 5.
