# With `--max-fetches 1`, read-ahead uses the only fetch of bytes that no rank has read, and their first read gives EIO
Case: `core-prefetch-takes-only-fetch`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** Any first fetch could be a prefetch.

**Fix.** With one fetch allowed, prefetching of content ends once the job has fetched 45% of its caches' size. See [the design and its cost](../fetch-budget.md).

**Test.** `TestReadingAheadSpendsNoOnlyFetchThatCannotBeKept`.

**Runs.** Right 5 of 5.
