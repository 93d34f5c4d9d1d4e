# One pass over large input, column by column, gives EIO
Case: `input-one-pass-by-columns-fails`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** Four seeks in a chunk passed for reading all of it.

**Fix.** A node in a full job counts the bytes that it fetches and does not read, and past a limit asks only for its own pages. See [the design and its cost](../fetch-budget.md).

**Test.** `TestInputIsFetchedOnceIfItFitsAndCanBeReadThreeTimesIfNot`.

**Runs.** Right 5 of 5.
