# Caches of 32 to 64 MiB cannot keep 55% in files of about 600 kB, so input that "fits" is fetched again, and can give EIO
Case: `history-small-caches-lose-midsize-files`. Group: `input`. Status: open.

**Found by** an independent tester (a model).

It has no script, and was not run itself. Its cause is that of [`input-mid-size-files-that-fit-are-lost`](input-mid-size-files-that-fit-are-lost.md), which has the fix, the test and the runs.

**Open again.** An independent tester (a model) ran its script at a7cbcbe9, and it still showed. That note follows.

- Kind: other broken promise
- Needs: the system's limits (data: caches of 32 to 64 MiB)
- Promise: docs/promises.md (2): data that fits in 60% of the caches is served once. docs/edge-cases.md excepts only caches under 16 MiB.
- Shows: expected one fetch of each file; got two, in 5 of 5 runs. The control is right in 2 of 2. Over 20 epochs storage served 1.08 times the input. With caches of 64 MiB a file was served three times, which is the limit (one run). No rank got an error. It fails at 57faf446 too (one run). Its journal page says that it was marked fixed without being run.
- Cause: not traced. Inferred: the space that a cache sets aside, and the gaps between items of over half a segment, leave a small cache less than 55%.
- Fix: count those losses when the cache is sized, or keep each file's only copy before any second copy. Add this size to `TestInputIsFetchedOnceIfItFitsAndCanBeReadThreeTimesIfNot`.
