# A symlink in a snapshot that a rank has passed by the prefix gives ESTALE by its ordinary path, so ranks import other code and exit 0
Case: `load-link-in-snapshot-gives-estale`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With over 8 ranks a node, the way to an absolute symlink that came second gave `ESTALE` for good. Python took that for a missing file. The release did not have it.

**Cause.** Since [an earlier fix](tools-snapshot-link-reads-live.md), such a link has one inode in place and another by the prefix. The overlay covers both ways, and holds the first inode that it meets.

**Fix.** A snapshot gets no overlay if a symlink may lead out of it: one that is absolute, climbs above its top, or climbs after a name. Covering only the place was not tried, since one wrong guess about a caller would still stay.

**Test.** `TestAManifestCountsTheLinksThatMayLeaveItsTree`, and a line in `TestOnlyManyRanksOnASnapshotWithPythonInItGetAnOverlay`. The case is right 5 of 5.

**Cost.** Most venvs lose the overlay, which [saved 100 Python ranks 3 s](../miss-floor.md#the-overlay-hid-the-gates). The tests' conda environment has no such link. By the tester's measure a `stat` through such a link in place is 6 times slower than in the release, and that stays.

**Not covered.** By the code, a relative link to a node's own file system that is mounted inside the saved tree also has two targets. That was not run.
