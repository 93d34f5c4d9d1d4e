# When ranks come near `ulimit -u`, the cache process crashes again and again

Case: `stress-thread-limit-crash`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** Under `ulimit -u 300`, a rank grew its pool of readers until it was refused a thread. The cache's processes died with "fatal error: newosproc", and the job failed.

**Cause.** They make threads when first needed, and Go aborts when one is refused. The check at launch estimates, and reserves nothing.

**Fix.** Linux holds all of a user's threads against the limit of whichever process asks for one. So each rank gets a lower soft limit, and is refused first.
In a user namespace a rank's own limit counts only the threads inside, so the namespace is made with the lower limit too.
It costs ranks the threads that their nodes may yet make (116 for one node on 32 cores), and at most half of what was free. Processes that are no ranks are [another case](thread-limit-beside-job.md).

**Test.** `TestRanksThatUseUpTheirThreadsLeaveTheNodeItsOwn`, seen to fail.

**Tried and wrong.** Only on paper: threads made in advance need a firm bound for the front, and would not let a lost cache process be replaced.
