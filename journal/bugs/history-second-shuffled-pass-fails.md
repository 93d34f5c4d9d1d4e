# Over input that outgrows the caches, it is already the second shuffled pass that fails, and not the fourth
Case: `history-second-shuffled-pass-fails`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model).

It has no script, and was not run itself. Its cause is that of [`input-second-shuffled-pass-fails`](input-second-shuffled-pass-fails.md), which has the fix, the test and the runs.
