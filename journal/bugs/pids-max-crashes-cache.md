# The cache crashes when ranks use up the control group's `pids.max`

Case: `pids-max-crashes-cache`. Status: open.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** Under `pids.max` = 260, a rank read 2,000 files with 200 threads. The cache and mount processes died again and again with Go's "fatal error", and the rank was killed. No run exited 0.

**Cause.** The launch went by `ulimit -u` and `kernel.pid_max` alone. Go makes threads as it needs them, and cannot survive being refused one.

**Fixed so far.** A launch whose own threads do not fit under any of its groups is refused, and the message names `pids.max`. A low one also lowers the calls to storage and the cores used, as a low `ulimit -u` does.
With a limit of 64 the launch is refused in 5 runs of 5. `TestAControlGroupWithTooFewThreadsIsRefusedByName` and `TestEveryGroupAboveTheProcessLimitsItsThreads` show it.

**Left.** The case still shows in 5 runs of 5. The launch cannot know that a rank will take 200 of the 260, and a group has no soft limit that would stop ranks first.
Making the cache's threads at the start has not been tried here. The rank would then be refused its own, and the job would still fail. It was [dropped once before](stress-thread-limit-crash.md), for what it costs small jobs that share a limit.
