# A full cache of small files spun in compaction until its process was killed
Case: `history-full-cache-spins`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of clients' histories.

**How it showed.** In one shuffled pass over labels and images, cache processes hung and were killed again and again, and ranks got `EIO`.

**Cause.** `Store.compact` reported success when the survivors had found no room, and had been raised again where they lay. Each turn added their IDs
to the segment's list once more, so the work was quadratic, and all of it was under the node's lock.

**Fix.** Compaction begins only if the survivors have room, and then moves each of them. That came with [counted copies](../counted-copies.md), before the bug was known.

**Test.** `TestAFullCacheOfSmallFilesDoesBoundedWorkForEachCopy`. At 4be865c a segment lists 11,522 items, where at most 1,409 fit.
