# When ranks come near `ulimit -u`, the cache process crashes again and again
Case: `stress-thread-limit-crash`. Section: 9. Status: open.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** Under `ulimit -u 300`, a rank grew its pool of readers until it was refused a thread. The cache's processes died with "fatal error: newosproc", and the job failed.

**Cause.** They make threads when first needed, and Go aborts when one is refused. The check at launch estimates, and reserves nothing.

**Fix.** In part. The supervisor's children raise their own soft limit to the hard one, which no rank inherits. With limits of 300 and 4,096 the case failed before, and passes in 5 runs of 5.
It stays open where the two limits are equal, and for the supervisor, which may start ranks and so keeps theirs.

**Test.** `TestANodesProcessesAreNotHeldToTheRanksSoftLimitOnThreads`, seen to fail.

**Tried and wrong.** Ranks were given a soft limit that was lower by what the node may need, and the case passed. Testers then showed two faults. Slurm passes that limit to a job that a rank submits,
so a chain of jobs lost 116 threads each time, and died at the sixth (`launch3-chained-jobs-lose-threads`). And the namespace process shares the ranks' limit, so it still crashed (`watch3-threads-crash-namespace`).
The chain needs no rank to come near the limit, so the fix was undone.

Each process then made its threads before ranks started, some 130 for a node, and the case passed in 3 runs of 3. That was not kept. Every node would hold what only a busy root needs, so some 30 array tasks on one machine would use up a limit of 4,096 that they fit today.
