# When ranks come near `ulimit -u`, the cache process crashes again and again
Case: `stress-thread-limit-crash`. Section: 9. Status: open.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** Under `ulimit -u 300`, a rank grew its pool of readers until it was refused a thread. The cache's processes died with "fatal error: newosproc", and the job failed.

**Cause.** They make threads when first needed, and Go aborts when one is refused. The check at launch estimates, and reserves nothing.

**Fix.** None was tried. Each process could make its threads before ranks start, but that needs a firm bound on how many the front uses.
