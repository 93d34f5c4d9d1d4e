# Files of 600 kB that took 55% of small caches were fetched again

Case: `history-small-caches-lose-midsize-files`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Four caches of 32 MiB, half of them on disk, served some files twice in six epochs. The bug had been marked fixed without being run.

**Cause.** A log of each refusal showed stores that took no copy while only 60% of their room was in use. Second copies had given way, and left one file in each segment. To close such gaps on disk takes a free place and a load.
A disk of under 32 MiB set no place aside, so compaction began only when none was left. And a burst of copies did not wait for the load.

**Fix.** A disk sets four places aside, or a quarter if that is less. While the cache is fragmented, `Keep` waits for compaction's loads, unless the disk is busy. A cache with under 64 MiB on disk so keeps up to 3 MiB less.

**What failed.** Survivors from a segment on disk were first let borrow frames, as those in memory do. Three of four ranks then got an error in the first epoch, probably because a move that stopped half way left the root no frame to fetch into. That trial was not committed.

**Test.** `TestMidsizeCopiesFillTheGapsThatOthersHaveLeft`.
