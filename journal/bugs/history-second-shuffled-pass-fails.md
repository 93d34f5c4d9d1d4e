# With small caches, the second shuffled pass over records of 100 kB gave EIO

Case: `history-second-shuffled-pass-fails`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Input was twice the size of four caches of 24 MiB, part of them on disk. Three or four of four ranks got an error in the second pass. The bug had been marked fixed without being run.

**Cause.** The finder guessed that shared pages ran out of fetches. But in the runs whose logs were read, no read was refused: the root node stood still until the deadline.
Its holds had left one frame, and `Store.Load` needed two, for a copy that lay in two segments. Each half evicted the other without end. Compaction waited for that load, keeping waited for compaction, and the holds waited for keeping.
Those runs had [the first fix of small caches](history-small-caches-lose-midsize-files.md), which made keeping wait. The endless load is older, and so are [stores that refused copies](history-small-caches-lose-midsize-files.md). Which of those failed the earlier release was not traced.

**Fix.** A load that has not ended after two segments waits for two frames, for 2 s at most. Keeping waits for no load while only one frame is left.

**Test.** `TestNothingWaitsForEverForACopyInTwoSegmentsWhileOneFrameIsLeft`.
