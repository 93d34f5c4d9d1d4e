# A root's trial handover cost items their last fetch

Case: `recovery3-trial-spends-last-fetch`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the fixes of recovery, and one of the core, as `core3-trial-spends-last-fetch` and `core3-trial-meets-last-retry`.

**How it showed.** Reads stalled for 16 s in a second pass, or failed for 5 s under a stream. Files then gave `EIO` for the rest of the job.

**Cause.** [A trial](recovery-slow-storage-path.md) asked only whether one stuck item had a fetch left. But the heir fetches all that was under way again, at once.

**Fix.** No trial is made while an item is under way on its last fetch, and the heir [puts last fetches off](second3-one-item-blocks-handover.md).

**Test.** `TestNoTrialIsMadeThatCouldCostAnItemItsLastFetch`. The cases were seen to fail before the fix.

**Tried and wrong.** A root that had led for 15 s was at first allowed to leave its heir the last fetch. Nearly every root has.

[Hedges](../bad-root.md) have since replaced trials, and their unit tests.
