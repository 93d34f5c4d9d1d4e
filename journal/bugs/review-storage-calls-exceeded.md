# The root makes more calls at once than `--storage-calls` allows
Case: `review-storage-calls-exceeded`. Group: `at-scale`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--storage-calls 2`, storage had 2.8 calls at once.

**Cause.** A read gave its place up before the stat that proves it.

**Fix.** It still leaves the window then, but counts towards the limit until its fetch ends.

**Test.** `TestAReadCountsTowardsTheMostCallsUntilItIsValidated`. The case is right in 5 of 5 runs, with about 1.9 calls.

**Cost.** At most `--storage-calls` chunks are under way, where three times as many could be.
