# An `srun` that made a new job had its ranks wrapped, and they could not start
Case: `launch2-new-job-by-srun-is-wrapped`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** After `unset ${!SLURM_@}`, `srun` failed on a node that had no copy of the program.

**Cause.** A shim took a missing job ID for a script that passes on only part of its environment. But such an `srun` always makes a new job.

**Fix.** Without a job ID or `--jobid`, `srun` is treated as `sbatch` is.

**Test.** `TestAnSrunThatMakesANewJobIsNotWrapped`, seen to fail without the fix.
