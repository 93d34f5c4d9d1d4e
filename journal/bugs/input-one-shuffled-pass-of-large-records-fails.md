# A single shuffled pass by `pread` over records of just over 1 MiB gives EIO
Case: `input-one-shuffled-pass-of-large-records-fails`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** A record's tail came as whole chunks with read-ahead, which spent its neighbours' fetches.

**Fix.** A node in a full job counts the bytes that it fetches and does not read, and past a limit asks only for its own pages. See [the design and its cost](../fetch-budget.md).

**Test.** `TestInputIsFetchedOnceIfItFitsAndCanBeReadThreeTimesIfNot`.

**Runs.** Right 5 of 5.
