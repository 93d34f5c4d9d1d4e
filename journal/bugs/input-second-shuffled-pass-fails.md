# The second shuffled pass over large input fails, though the launch says that three are allowed
Case: `input-second-shuffled-pass-fails`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** Whole chunks, our read-ahead and the kernel's each fetched a record's neighbours too.

**Fix.** A node in a full job counts the bytes that it fetches and does not read, and past a limit asks only for its own pages. The kernel's read-ahead takes only first fetches, and a page that two records share is a piece of its own. The last errors came from kernel requests of a whole MiB, which had been taken to be 128 KiB at most. [A third pass](input-third-shuffled-pass-fails.md) remains. See [the design and its cost](../fetch-budget.md).

**Test.** `TestInputIsFetchedOnceIfItFitsAndCanBeReadThreeTimesIfNot`, `TestPiecesFollowTheRanksCallAndNotTheKernelsRequest` and `TestAKernelsGuessTakesOnlyAFirstFetch`.

**Runs.** Right 5 of 5. But in the one finished run of the third pass's script, whose first two passes are the same, 2 of 352 reads of the second failed, where 185 had before the fix. That was not traced. With [less waste](../unread-bytes.md) it was right 5 of 5 again, and so were the first two passes in 5 of 5 runs of that other script. Its cell in `TestInputOfTwiceTheCachesPassesThreeTimesThoughTheKernelReadsAhead` replaces the script.
