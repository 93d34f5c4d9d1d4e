# The cache was removed under a rank that had `TREECACHE_PLAIN_ERRORS=1`

Case: `plain-errors-rank-loses-cache`. Group: `one-word`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The rank got "not found" for its input, and `run` or `stop` exited 0.

**Cause.** The supervisor followed only ranks whose errors count.

**Fix.** It follows every rank. The variable still keeps a rank from being killed, and from failing the job when its mount dies. A cache that is stopped under such a rank, or a host that is lost under it, fails the job as for any other.

**Test.** `TestARankWithPlainErrorsKeepsItsCache`.
