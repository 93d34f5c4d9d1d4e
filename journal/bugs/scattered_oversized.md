# Reading each 32 KiB record of a large input once gave `EIO`
Case: `scattered_oversized`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** The input was 1.5 times the caches.

**Cause.** Each record cost a whole chunk one of its fetches.

**Fix.** Scattered files that outgrow the caches are fetched in pieces, down to 4 KiB.

**Test.** `TestNodesReadEachSmallRecordOfAnInputThatOutgrowsTheCachesOnce`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
