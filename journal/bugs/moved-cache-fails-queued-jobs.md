# Moving `~/.cache` and leaving a symlink failed the frozen jobs that were waiting
Case: `moved-cache-fails-queued-jobs`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** Each was told to leave out `--snapshot`, which it did not have.

**Cause.** The version's real path was compared with the text in the record.

**Fix.** A launch finds each version by its name in the store that it has opened.

**Test.** `TestAJobFindsItsVersionInAStoreThatHasMoved`.
