# By the prefix alone, `./data/*.txt` read a saved data set from live storage

Case: `snapshot-pattern-argument-reads-live`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Every rank read the changed files, and the job exited 0. Where the shell expanded the pattern, a file that was added after the save came from storage, beside saved ones.

**Cause.** The launch passed the word, because it would gain the prefix. The rank then left it as it was, because the snapshot had no such name and it might be output.

**Fix.** [The rule for paths in words](../paths-in-words.md). Such a word now always gains the prefix, as an absolute one does.

**Test.** `TestByThePrefixAloneListsPatternsAndVariablesGetTheSnapshotOrAreRefused`, and rows of `TestWhichPathsGainThePrefix` and `TestAStepThatWouldReadASavedTreeLiveIsRefused`.
