# A driver rank's own srun, on a host with no cache, is told that the input does not exist, and the job exits 0

Case: `steps2-driver-rank-absent-cache`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** One wrapped rank started a worker on every node. That on a host with a full `/tmp` found no files.

**Cause.** With a launcher's line, the launch took it that only wrapped ranks can name the prefix, and so a host with no cache failed nothing by itself.

**Fix.** Slurm numbers a job's steps in order, and the launch's own steps now tell their numbers. If a host is silent or without its cache at the end, one more step reads the next number.
With more than one step unaccounted for, or no answer, the job is judged as a script's is. That costs a job with a fault one step, and up to 10 s for each of that step and the silent hosts.
A good job that leaves out a host with no cache now fails if other steps began beside it, or one of the launch's own never answered. [Other workers](driver-rank-ssh-absent-cache.md) were left for later.

**Test.** `TestAHostWithNoCacheFailsAJobWhoseRankLaunchesWorkers`, seen to fail.

**Tried and wrong.** To fail every job that has such a host would fail good ones that leave it out.
`SLURM_TASK_PROLOG` in the ranks' environment would stop the worker, but would pass into jobs that ranks submit.
