# When the job fills its nodes' local disks, one pass in order over the input gives EIO
Case: `input-full-disks-fail-one-pass`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** The window went by the caches' nominal size.

**Fix.** Each survey brings every node's real room, and the window goes by the smallest. Blocks that a disk has refused do not count. See [the design and its cost](../fetch-budget.md).

**Test.** `TestALargeRootLeavesNoSlowNodeBehindTheOtherCaches`, for the window. The count of refused blocks has no Go test.

**Runs.** Right 5 of 5.
