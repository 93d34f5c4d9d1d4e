# Caches of 32 to 64 MiB cannot keep 55% in files of about 600 kB, so input that "fits" is fetched again, and can give EIO
Case: `history-small-caches-lose-midsize-files`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model).

It has no script, and was not run itself. Its cause is that of [`input-mid-size-files-that-fit-are-lost`](input-mid-size-files-that-fit-are-lost.md), which has the fix, the test and the runs.
