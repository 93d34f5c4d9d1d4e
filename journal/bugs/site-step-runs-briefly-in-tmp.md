# With no `TaskProlog`, a refused step can run for a moment in `/tmp`, and `sbatch --wait` exits 0 for a refused script
Case: `site-step-runs-briefly-in-tmp`. Group: `harmless-site`. Status: open.

**Found by** the developer (a model) who took the `TaskProlog` out.

**How it showed.** The step fails and says why, but a short task has run. A refused script never runs, and its job is CANCELLED with the reason in its output, but with exit code 0. By the code, an `srun` on a login node in a directory that is cached in place is not caught at all.

**Cause.** Slurm launches a step whatever its `SrunProlog` does, and gives no status to a job that is cancelled in its prolog.

**Fix.** None. [Three ways to stop the launch failed](reports-taskprolog-fails-every-container.md). Three ways to give the job a status during its prolog were then tried on Slurm 24.11, each before a plain `scancel`: `scontrol requeuehold`, `scancel --batch --full --signal=KILL`, and a step that fails. `sbatch --wait` exited 0 after each. A SPANK plugin would mend it.
