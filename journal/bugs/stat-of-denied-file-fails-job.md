# `stat` of a small file that the server denied in spite of its mode gave `EIO`
Case: `stat-of-denied-file-fails-job`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The first fix of [brief denials](history-brief-denial-breaks-small-files.md) held back the entry for its content. No release had it.

**Fix.** Only a later fetch does so.

**Test.** `TestAPassingDenialLeavesASmallFileInTheFormThatItHad`, which was not run without the fix. The case was right in 5 of 5 runs.
