# `srun /treecache/.../PROGRAM` on a login node ignored `TREECACHE_PATH`
Case: `site-direct-srun-ignores-variables`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A missing directory in that variable was not refused.

**Cause.** The first use is the `execve` of a task that `/proc` still hides, and the job has no other process on its nodes.

**Fix.** Outside compute nodes, the `SrunProlog` sends its `TREECACHE_` variables to the job's nodes.

**Cost.** One `sbcast` for such an `srun`, if it has any of them.

**Test.** `TestAnSrunOutsideItsJobGivesTheCacheItsVariables` failed without the fix. The case was right 5 times of 5 on Slurm 24.11.
