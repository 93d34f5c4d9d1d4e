# A root whose own path to storage crawls keeps the lead
Case: `recovery-slow-storage-path`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** With that path capped at 8 Mbit/s, 13 of 16 ranks on healthy nodes got `EIO`.

**Cause.** The checkup is one small stat, which gets through.

**Fix.** Nobody can show that another node would do better without a fetch, so the root gives way as a trial (`peer/trial.go`): when ranks wait for a call that has only failed, or sat in one operation,
for three samples a second apart, on a mount that answers. The ledger counts trials, and with the default deadline a root must have led for 6 s before the second, then 31 s, 2 minutes and 9 minutes.
No trial is made that could [cost a last fetch](recovery3-trial-spends-last-fetch.md). If storage itself is that slow, each trial costs the reads that were under way a second fetch.

**Test.** The `reads-hang` scenario, in `TestNoNodeSuffersForTheRootsOwnReadsOrForOneDeadLink`, seen to fail.

**Tried and wrong.** To have a standby time a fetch under the root's grant was dropped on paper: the ledger has no grant that outlives its leader's process, or that another node can use.

[Hedges](../bad-root.md) have since replaced trials, and their unit tests.
