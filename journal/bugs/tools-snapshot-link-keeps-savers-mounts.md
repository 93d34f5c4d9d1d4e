# A saved symlink to storage that the saver had not mounted never gained the prefix
Case: `tools-snapshot-link-keeps-savers-mounts`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The saver's mount table decided that for good.

**Fix.** A job also judges saved links by its own mounts.

**Cost.** None.

**Test.** `TestASavedLinkIsJudgedByTheJobsMounts` uses what the fix added, so it was not run on the old code. The case is right in 5 of 5 runs.
