# Under a quota, another user's files emptied the cache

Case: `neighbours-write-empties-cache-under-quota`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The cache had met a quota of 600 MiB. Another user then wrote 500 MiB within their own quota, and five passes over 150 MiB ended in `EIO`.

**Cause.** The [fix for quotas](cache-uses-up-local-quota.md) took all that is written to the disk for the job's. `statfs` does not say whose it is.

**Fix.** The budget under a quota falls no lower than a quarter of what the cache had when it was refused, unless the disk itself runs short. So the job's own files can count on three quarters of the quota, and no more.

**Test.** `TestTheBudgetFollowsTheRoomOnTheDisk`.
