# A one-node job that failed before `stop` left its cache running
Case: `clients-start-outlives-job`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** It still ran 20 s later, and the next job got a temporary prefix.

**Cause.** The daemon waited only for a signal or its agents' end, and Slurm without cgroups does not find it.

**Fix.** It watches the job's script: the ancestor whose parent is the batch step, `salloc` or `pbs_mom` (PBS is untested). With no scheduler the cache still runs until `stop`, since the shell that called `start` may be a short-lived one.

**Test.** `TestACacheEndsWithAJobThatNeverStopsIt`, seen to fail without the fix.
