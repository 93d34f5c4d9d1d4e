# A snapshot could not be used once its tree's parent was gone too
Case: `operator-snapshot-of-purged-tree`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a purge no node started. And with an empty directory put back, `run` refused a program in the snapshot that was named by its path.

**Cause.** The tree was grafted only onto a parent that storage had. And `run` looked for the program on storage before it had started the cache.

**Fix.** Missing directories above a saved tree show under the prefix as read-only ones that hold nothing else. With `--snapshot`, a program's path is left to the launch to find.

**Test.** `TestASnapshotOutlivesTheDirectoriesAboveItsTree`, seen to fail without the fix.
