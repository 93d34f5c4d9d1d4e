# A centre's snapshot ran stale code after an edit or a rollback
Case: `site_snapshot_stale`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** A user who gave no flag ran the module as it was saved, after `sed -i` or an exchange of directories.

**Cause.** Only install directories were checked.

**Fix.** A centre's snapshot is checked file by file, as a memory is, and covers nothing by itself. The case asserted a message that is gone, so an independent tester (a model) replaced it with one that proves by storage's counts that the snapshot is in use. That fails at 4be865c, and passes now.

**Test.** `TestACentresSnapshotOnlySpeedsUpWhatIsCachedAndIsNeverStale`. The fix came with 4bc25d9.
