# The cache used up the user's quota on the local disk

Case: `cache-uses-up-local-quota`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With 4 GB free and a quota of 600 MiB, a rank read 800 MiB, and its first 20 MiB of output got `EDQUOT`.

**Cause.** The cache went by `statfs` alone. Its own refused write freed nothing, and was tried again every 2 s.

**Fix.** A refused write lowers [the budget](../disk-budget.md) to half of what the cache then has. It stays so, less what the job writes. A quota that the cache has not run into [is still unseen](cache-shares-unseen-quota.md).

**Test.** `TestACacheThatMeetsAQuotaGivesHalfOfItBack` and `TestTheBudgetFollowsTheRoomOnTheDisk`.
