# A memory's probe took all free space for an instant, and the job's output got `ENOSPC`

Case: `operator4-memory-probe-fills-disk`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With 400 MB free and 300 MB of software, a job's log could not be written, and nor could a colleague's.

**Cause.** [The probe for a quota](operator-memory-spends-quota.md) sets aside the next step and the room that must stay free. At the memory's limit that was all that `statfs` showed.

**Fix.** A step is cut so that its probe asks for at most half of that. A memory now takes at most a third of the free space, where it took half.

**Test.** `TestTheProbeForAQuotaLeavesHalfOfTheFreeSpace`, seen to fail.

**Not mended.** A quota that `statfs` does not show is found only by meeting it, so a probe can still take the rest of that for an instant. Two launches that write different memories could also probe at once. Neither was reproduced.
