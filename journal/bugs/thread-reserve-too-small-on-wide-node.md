# On 32 cores, the mount process crashed for lack of threads, though a rank was stopped at its lowered limit

Case: `thread-reserve-too-small-on-wide-node`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Under `ulimit -u 1024` a rank used all 822 threads that it was allowed, and then searched and read. The mount process died with "fatal error: newosproc".

**Cause.** The reserve left out `keep-awake`, which has a thread for each core, and allowed the mount process one thread a core where it may have two.

**Fix.** Cores are kept awake only where the hard `ulimit -u` and `pids.max` are at least 4,096, and the reserve then counts those threads. It counts two a core for the mount process. In the case it is 234, for 202. The most that was seen was 98 in the cache process, 41 in the mount process and 51 in the warmer.

**Test.** `TestTheEstimateOfThreadsCountsTheMountProcessesOnAWideNode`. Only the case shows that `keep-awake` is left out.
