# `prune $PWD/../env.snap` removed a version that another link kept
Case: `tools-prune-by-dotdot-misses-keep-links`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The text of the path was cleaned, so the links were looked for in another directory.

**Fix.** The directory is resolved first.

**Cost.** None.

**Test.** `TestPruneFindsTheLinksBesideASnapshotWhosePathClimbs` fails without the fix. The case is right in 5 of 5 runs.
