# A shared lock on an unchanged file gives ESTALE because the directory of another hard link to it was renamed
Case: `lock-takes-other-links-error`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After `cp -al v1 v2` on bindfs, a rank took a `stat` of both names, `v1` was renamed, and `flock -s v2/w` failed the job. It was run once.

**Cause.** [The test of a writer's lock](writers-lock-unseen.md) asked only about the first name that the mount had found. [Reads](core-hard-link-takes-other-paths-error.md) go on to the others.

**Fix.** Locks and reads share that loop.

**Test.** `TestAHardLinkThatHasMovedLeavesTheOthersTheirSharedLock`, seen to fail without the fix.
