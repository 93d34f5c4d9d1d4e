# A launch memory's probe takes nearly all of a quota for an instant
Case: `memory-probe-takes-quota`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**Cause.** The memory learnt what was free by setting it aside, so a job's own write in that instant could be refused.

**Fix.** [The quota is read, or probed before any rank starts](../quota.md). The case was then right in over 30 launches running. [A writer outside the launch can still be refused](probe-refuses-other-jobs-write.md).

**Tried and wrong.** Both were built, run once, and not kept.

| change | result |
|---|---|
| Ask only for what the memory is about to write. | The case passed. But the memory no longer leaves as much as it takes, so it could fill a quota for good. `TestAMemoryLeavesHalfOfAQuotaThatStatfsDoesNotShow` failed. |
| Measure the quota once, by halving, when the root opens the memory. Ranks were not held back for it. | The case still failed. A writer outside the job was refused too, which holding ranks would not prevent. |

**Tests.** `TestAMemoryLeavesHalfOfAQuotaThatStatfsDoesNotShow` and `TestACacheThatStartsUnderARunningJobNeverProbes`.
