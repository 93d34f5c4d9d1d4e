# A pause of the mount process failed a job with `TREECACHE_PLAIN_ERRORS=1`
Case: `history-paused-front-fails-plain-errors-job`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The node exited 1.

**Cause.** A look at the environment that timed out was taken for an empty one.

**Fix.** The timeout counts ticks. An environment that cannot be read is taken from the rank's enrolment or its ancestors.

**Cost.** None measured.

**Test.** `TestPlainErrorsFailNoJobThoughTheMountProcessIsPaused`, which failed without the fix. The case was right in 5 of 5 runs.
