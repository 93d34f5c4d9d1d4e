# Very many tiny files outgrow the cache's index, and give EIO in a later epoch
Case: `stress-tiny-files-eio`. Section: 9. Status: open.

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** 300,000 files of 100 bytes, in a cache of 16 GiB with 64 MiB in memory, gave `EIO` in the fourth epoch. The error said to raise `--cache-size`, which does not help.

**Cause.** The index has an eighth of the cache's memory, and at most 2^21 rows. Keepers count only bytes, so live items are overwritten when rows run out.

**Fix.** None. The error now also names `--cache-memory`, which does add rows. The launch warns before ranks start, and the same job passes from a saved snapshot. A fix needs an index that grows or spills to disk, which was not built.

**Tried and wrong.** With half of the memory for the index, and so four times the rows, the case gave `EIO` in the third epoch. That leaves only half of the memory for items, and could at best move the limit.

From reading the code, not measured: the rows also bound the keeper's heap, which has a record for each kept copy (`keep/room.go`) that is larger than its row. So an index that grows with `--cache-size` alone could exceed a job's memory limit, and those records would have to spill too. Above 640 MiB, `--cache-memory` adds no more rows.
