# One read on its last fetch keeps a root whose reads hang in the lead

Case: `core4-last-fetch-pins-hung-root`. Section: 10. Status: open.

**Found by** an independent tester (a model) of the core.

**How it showed.** In a third pass over large input, the root's client alone hung its reads. Every new file then gave `EIO` on healthy nodes.

**Cause.** [No trial is made](recovery3-trial-spends-last-fetch.md) while an item is under way on its last fetch, and a hung read stays under way.

**Fix.** None is kept. That item's own reader gets `EIO` in any case, as promise 2 demands, so the job fails with or without a handover.

**Tried and wrong.** A read that was 25 s old barred no trial, and the case passed. But when storage itself stalled for 36 s, the root gave way, and the input still gave `EIO` 5 s after storage was back. Without the change it could be read again.
The root cannot tell the two faults apart, so a fix must have a former root's late reads reach the job.
