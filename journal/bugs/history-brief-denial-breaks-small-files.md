# A wrong denial of one second left small files giving `EIO`, and let storage serve them 4 times
Case: `history-brief-denial-breaks-small-files`. Group: `denials`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** A denied read gave an entry without content, though the job had had it with content. The bytes then came as a chunk, with a count of its own.

**Fix.** An entry keeps its first form. One that a denial leaves without content goes in the ledger. On a later fetch, a denial that no permission explains is retried.

**Test.** `TestAPassingDenialLeavesASmallFileInTheFormThatItHad`, which was not run without the fix. The case was right in 5 of 5 runs.

**Tried and wrong.** Retrying the first fetch too [failed a plain `stat`](stat-of-denied-file-fails-job.md).
