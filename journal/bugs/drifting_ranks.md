# One pass over an input of 1.5 times the caches gave the slowest node `EIO`
Case: `drifting_ranks`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** Nodes read at their own paces.

**Cause.** The fastest node pushed out what the slowest had yet to read, again and again.

**Fix.** The root waits for the slowest reader. See [slowest-reader](../slowest-reader.md).

**Test.** `TestNodesReadAnInputThatOutgrowsTheCachesOnceEachAtItsOwnPace`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
