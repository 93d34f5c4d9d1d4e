# A rebooted node said `ready` before it could vote, so a rolling restart ended the job
Case: `recovery-ready-before-admitted`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery.

**How it showed.** Two nodes of three were rebooted, the second as soon as the first was ready. Every new read then gave `EIO`, for good.

**Cause.** Being ready took only the start item, which any peer's cache gives. Admission came half a second later.

**Fix.** The cache process holds back its front's request for the start item until the node votes. It waits at most 6 s, since a node that cannot be dialled is never admitted,
and can still serve its ranks. The ledger's protocol is unchanged. A rebooted node is ready about half a second later.

**Test.** `TestNodesThatAreRebootedInTurnAsSoonAsEachIsReadyKeepTheirRoot`, seen to fail without the fix.
