# `--preload` was refused as too large if the directory had an unreadable file of a few MiB
Case: `memory-preload-refused-for-private-file`. Group: `denials`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** One refusal stands for all of a file's chunks, so the others had no fetch, and counted as lost in each pass.

**Fix.** A chunk of a refused file is not counted as lost.

**Test.** `TestAPreloadPassesOverALargeFileThatIsDenied`, which was not run without the fix. The case was right in 5 of 5 runs.
