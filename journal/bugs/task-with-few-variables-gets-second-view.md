# A `run` under `srun --export=LIST` started a second cache beside that of `start`

Case: `task-with-few-variables-gets-second-view`. Group: `one-word`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** Two steps between `start` and `stop` read two versions of a file.

**Cause.** A run finds its cache by `TREECACHE_CACHE`, and the check for a run that has lost it covered only `ssh`.

**Fix.** The check also covers a Slurm task on a host where the same job has a script's cache, and says to export that variable. It leaves out a task that has the launcher's other variables, and launches that are each a task of their own.

**Test.** `TestATaskWithFewVariablesStartsNoSecondCacheBesideAScripts`, with and without a site installation.

**Tried and wrong.** Slurm 24.11 does not set `SLURM_EXPORT_ENV` in such a task, so that cannot tell. `ENVIRONMENT=BATCH` is missing there, and is used instead. That alone [was wrong under `salloc`](unrelated-step-refused-under-salloc.md).
