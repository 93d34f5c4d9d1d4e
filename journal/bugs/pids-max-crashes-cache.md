# The cache crashes when ranks use up the control group's `pids.max`

Case: `pids-max-crashes-cache`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** Under `pids.max` = 260, a rank read 2,000 files with 200 threads. The cache and mount processes died again and again with Go's "fatal error", and the rank was killed. No run exited 0.

**Cause.** The launch went by `ulimit -u` and `kernel.pid_max` alone. Go makes threads as it needs them, and cannot survive being refused one.

**First fix.** A launch whose own threads do not fit under any of its groups is refused, and the message names `pids.max`. A low one also lowers the calls to storage and the cores used, as a low `ulimit -u` does.
With a limit of 64 the launch is refused in 5 runs of 5. `TestAControlGroupWithTooFewThreadsIsRefusedByName` and `TestEveryGroupAboveTheProcessLimitsItsThreads` show it.

**Fix.** That left the case showing, since a group has no soft limit that would stop ranks first. Under a `pids.max` below 4,096, each of a node's processes now makes its threads before ranks start, and Go keeps them. The warmer starts then too.
So the rank is refused a thread, and treecache says at the end that `pids.max` was reached. The case's rank needs 200 and fails with that message. One that takes as many as it can reads all its files, in 5 runs of 5.

This was [dropped once before](stress-thread-limit-crash.md), for what it cost small jobs that share a limit of 4,096. Those hold nothing now, and under a low limit the calls to storage go down to 16, and not 64.

**Cost.** With 4 cores and a limit of 260, a node holds about 110 threads from its start. It used to grow from 45 to about as many, so a job that hardly used the cache had 65 more for its ranks. On 32 cores and under 1,024 it holds 280, so fewer jobs fit in one such group.

**Left.** The number is an estimate: nothing bounds the threads that wait for a second file system, or for `/proc`. A process that replaces another holds none, and nor do several nodes on one machine.

**Test.** `TestUnderATightControlGroupANodeHasItsThreadsBeforeRanksStart`.
