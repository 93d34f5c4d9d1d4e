# Traces were not counted in `TREECACHE_MEMORY_SIZE`
Case: `memory-traces-outgrow-size`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Old traces were removed only when there was new content to store.

**Fix.** A launch that writes a trace removes the oldest of other programs, down to 200 files and 1/128 of the size.

**Test.** `TestTheOldestHintsOfOtherProgramsMakeRoom`, which was not run without the fix. The case was right in 5 of 5 runs.

**Cost.** One listing, and a stat for each of those files.
