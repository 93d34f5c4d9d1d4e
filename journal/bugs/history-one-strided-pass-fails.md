# One strided pass over input that outgrows the caches gives EIO half way, with no fault
Case: `history-one-strided-pass-fails`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model).

It has no script, and was not run itself. Its cause is that of [`input-one-pass-by-columns-fails`](input-one-pass-by-columns-fails.md), which has the fix, the test and the runs.
