# A launch memory's probe takes nearly all of a quota for an instant
Case: `memory-probe-takes-quota`. Group: `kept`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**Cause.** `withinQuota` learns what is free by setting it aside, so a job's own write in that instant can be refused.

**Fix.** None. Any probe that succeeds may have left nothing free.

**Tried and wrong.** Both were built, run once, and not kept.

| change | result |
|---|---|
| Ask only for what the memory is about to write. | The case passed. But the memory no longer leaves as much as it takes, so it could fill a quota for good. `TestAMemoryLeavesHalfOfAQuotaThatStatfsDoesNotShow` failed. |
| Measure the quota once, by halving, when the root opens the memory. Ranks were not held back for it. | The case still failed. A writer outside the job was refused too, which holding ranks would not prevent. |

`quotactl` was not built. It does not serve btrfs, which the case uses, or NFS.
