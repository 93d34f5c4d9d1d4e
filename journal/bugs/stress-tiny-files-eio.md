# Very many tiny files outgrow the cache's index, and give EIO in a later epoch
Case: `stress-tiny-files-eio`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** 300,000 files of 100 bytes, in a cache of 16 GiB with 64 MiB in memory, gave `EIO` in the fourth epoch. The error said to raise `--cache-size`, which does not help.

**Cause.** The index has an eighth of the cache's memory, and at most 2^21 rows. Keepers count only bytes, so live items are overwritten when rows run out.

**Fix.** The index has overflow levels, beyond `--cache-memory`, for up to nine times its rows and one for each KiB of the cache. They take memory only when kept copies leave an item no other row.
So 64 MiB now has 1.9 million rows, and 512 MiB has 15 million. Each that is used costs 40 bytes, and a record in the keeper's heap.

**Test.** `TestTinyLastCopiesOverflowTheIndexAndNothingElseDoes`, seen to fail.

**Tried and wrong.** With half of the memory for the index, and so four times the rows, the case gave `EIO` in the third epoch. That leaves only half of the memory for items, and could at best move the limit.
