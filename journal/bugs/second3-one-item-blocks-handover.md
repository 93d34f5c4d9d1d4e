# One item on its second fetch kept a root whose reads fail in the lead

Case: `second3-one-item-blocks-handover`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the fixes of regressions.

**How it showed.** Healthy nodes got `EIO`, and the root spent those files' fetches itself.

**Cause.** [A fix](recovery3-trial-spends-last-fetch.md) barred a trial unless every item under way had two fetches left.

**Fix.** One is enough, unless there was a trial in the last minute. The ledger has the time of each trial, and for 15 s after it no root takes a last fetch.

**Test.** `TestNoTrialIsMadeThatCouldCostAnItemItsLastFetch`. The case was seen to fail before the fix.

**Tried and wrong.** At first one was always enough. In an outage of storage itself a second trial then put last fetches off past the deadline.

[Hedges](../bad-root.md) have since replaced trials, and their unit tests.
