# When ranks came near `ulimit -u`, the cache process crashed again and again
Case: `stress-thread-limit-crash`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** Under `ulimit -u 300`, a rank grew its pool of readers until it was refused a thread. The cache's processes died with "fatal error: newosproc", and the job failed.

**Cause.** They make threads when first needed, and Go aborts when one is refused. The check at launch estimated, and reserved nothing.

**Fix.** The supervisor's children raise their own soft limit to the hard one, which no rank inherits. With limits of 300 and 4,096 the case failed before, and passes in 5 runs of 5.
Where the two limits are close, a rank's soft limit is lowered to the hard one less the threads that its node has yet to make, but never below what the check at launch counted on.
That goes by the hard limit, so it does not fall again in a chain of jobs, as the first attempt below did. A limit above `kernel.pid_max` is left alone. [Some ways to the crash are left](others-use-up-threads.md).

**Cost.** The room is kept for a busy root on every node, since any may become one: 96 threads of 300, and 288 of 4,096. In the case a rank gets about 160 threads, against 299 with no cache.
A job whose ranks need some of that room, and whose node did not, is now refused a thread. A rank may raise its soft limit again.

**Test.** `TestANodesProcessesAreNotHeldToTheRanksSoftLimitOnThreads`, `TestRanksThatUseUpTheirThreadsLeaveTheNodeItsOwn` and `TestARanksLimitOnThreadsFallsNoFurtherInAJobThatInheritsIt`, all seen to fail.

**Tried and wrong.** Ranks were given a soft limit that was lower by what the node may need, and the case passed. Testers then showed two faults. Slurm passes that limit to a job that a rank submits,
so a chain of jobs lost 116 threads each time, and died at the sixth (`launch3-chained-jobs-lose-threads`). And the namespace process shares the ranks' limit, so it still crashed (`watch3-threads-crash-namespace`).
The chain needs no rank to come near the limit, so the fix was undone.

Each process then made its threads before ranks started, some 130 for a node, and the case passed in 3 runs of 3. That was not kept. Every node would hold what only a busy root needs, so some 30 array tasks on one machine would use up a limit of 4,096 that they fit today.
