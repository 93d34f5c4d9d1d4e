# A driver rank's own srun, on a host with no cache, is told that the input does not exist, and the job exits 0

Case: `steps2-driver-rank-absent-cache`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** One wrapped rank started a worker on every node. That on a host with a full `/tmp` found no files.

**Cause.** With a launcher's line, the launch takes it that only wrapped ranks can name the prefix, and so a host with no cache fails nothing by itself.

**Fix.** None was built.

**Tried and wrong.** Three ways were thought through. To fail every job that has such a host would fail good ones that leave it out. Slurm's count of steps would show a nested launch, but also our own retries, which come in just these jobs.
`SLURM_TASK_PROLOG` in the ranks' environment would stop the worker, but would pass into jobs that ranks submit, and does not reach `ssh`.
