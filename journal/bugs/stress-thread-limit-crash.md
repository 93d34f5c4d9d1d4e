# When ranks come near `ulimit -u`, the cache process crashes again and again
Case: `stress-thread-limit-crash`. Section: 9. Status: open.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** Under `ulimit -u 300`, a rank grew its pool of readers until it was refused a thread. The cache's processes died with "fatal error: newosproc", and the job failed.

**Cause.** They make threads when first needed, and Go aborts when one is refused. The check at launch estimates, and reserves nothing.

**Fix.** None is kept.

**Tried and wrong.** Ranks were given a soft limit that was lower by what the node may need, and the case passed. Testers then showed two faults. Slurm passes that limit to a job that a rank submits,
so a chain of jobs lost 116 threads each time, and died at the sixth (`launch3-chained-jobs-lose-threads`). And the namespace process shares the ranks' limit, so it still crashed (`watch3-threads-crash-namespace`).
The chain needs no rank to come near the limit, so the fix was undone. Each process could make its threads before ranks start, but that needs a firm bound on how many the front uses.
