# One read on its last fetch keeps a root whose reads hang in the lead

Case: `core4-last-fetch-pins-hung-root`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** In a third pass over large input, the root's client alone hung its reads. Every new file then gave `EIO` on healthy nodes.

**Cause.** [No trial is made](recovery3-trial-spends-last-fetch.md) while an item is under way on its last fetch, and a hung read stays under way.

**Fix.** [Another node reads a stuck item](../bad-root.md) that has a fetch to spare, and takes the lead if it can. New files come in 3 s. The heir waits for the former root's late reads, and only a last fetch that never ends gives `EIO`.

**Test.** `TestAFormerRootsLateReadIsNotThrownAway`, seen to fail. Only the case shows the whole.

**Tried and wrong.** A read that was 25 s old barred no trial, and the case passed. But when storage itself stalled for 36 s, the root gave way, and the input still gave `EIO` 5 s after storage was back. Without the change it could be read again.
The root cannot tell the two faults apart, so a fix must have a former root's late reads reach the job.
