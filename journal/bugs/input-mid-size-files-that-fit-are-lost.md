# Files of a few hundred KB that fit the caches lose their only copies, and give EIO in a later epoch
Case: `input-mid-size-files-that-fit-are-lost`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** An item in two segments counted whole in both, so half-empty segments were never compacted.

**Fix.** Each segment counts only its own part, and a compaction may borrow two frames. See [the design and its cost](../fetch-budget.md).

**Test.** `TestGapsBetweenItemsOfHalfASegmentAreClosed`.

**Runs.** Right 5 of 5.
