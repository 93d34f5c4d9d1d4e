# A name of over 255 bytes looked missing, and the job exited 0

Case: `long-name-looks-missing`. Status: fixed.

**Found by** an independent tester (a model) of 8b7be746.

**How it showed.** On storage with such names, a rank that had not listed the directory got `ENAMETOOLONG`, which `os.path.exists` takes for missing.

**Cause.** The fix of [`core-long-name-is-skipped`](core-long-name-is-skipped.md) went by a listing only if that was at hand.

**Fix.** The name is looked up as any other. It gives `ENAMETOOLONG` only if the view lacks it, and `EIO` if it is there.

**Test.** `TestALongNamePassesForMissingOnlyIfStorageLacksIt`, which replaces `TestALongNameThatStorageListsDoesNotPassForMissing`.
