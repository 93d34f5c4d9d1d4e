# A memory took the user's quota, and the job could not write its results
Case: `operator-memory-spends-quota`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With 100 MiB of quota, a memory took 71, and 50 MiB of results then failed with `EDQUOT`.

**Cause.** "As much free as it takes" came from `statfs`, which shows no user's quota.

**Fix.** Before each step of growth, the scribe has storage set aside the step and the room that must stay free, in a file with no name, and frees that at once.
Steps double up to 64 MiB, so a small quota still gets a small memory. It costs four operations a step. A write of the job's that comes in the instant of a probe can still meet the quota.

**Test.** `TestAMemoryLeavesHalfOfAQuotaThatStatfsDoesNotShow`, seen to fail without the fix.

**Not mended.** [Storage without `fallocate`](quota-without-fallocate.md).
