# A burst of readers in a third pass can lose a few files

Case: `trial4-burst-loses-last-fetch`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the root's handovers, after the model that changed them had seen it.

**How it showed.** 400 files on their last fetch, more than the caches hold, were asked for at once, and some gave `EIO`. With no fault that was so in 4 runs of 8 (6 files in all), and at 95a846d in 1 of 4 (3 files).
After a trial it was so in 14 runs of 18 (141 files), and at 95a846d in 7 of 18 (258 files). So [a fix](last-fetch-holds-its-turn.md) may have made it likelier, and smaller.

**Cause.** No keeper had room. In all nine losses that were traced, the item reached its reader's node for the lookup, and others evicted it in the 25 to 170 ms before the read.

**Fix.** An item says whether it is from its last fetch. If a rank waits for it, it is pinned until that has read to its end, for 0.5 s at most, and later ones wait up to 5 s for room (`peer/pin.go`). A rank that reads much later than it opens can still lose it.

**Test.** `TestABurstOfLastFetchesEvictsNoneBeforeItIsRead`, seen to fail.
