# After a cut of a minute had healed, tasks on that node still failed

Case: `farm-healed-node-fails-tasks`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A task that began 10 s after the cut read its file, waited 30 s and failed.

**Cause.** Inferred: TCP had backed off on the one stream that carries orders.

**Fix.** Such a host [gets its orders by the tree](farm-fails-after-idle-node-is-down.md).

**Test.** `TestHostsThatNoLongerHearTheirStreamGetTheirOrdersByTheTree`.
