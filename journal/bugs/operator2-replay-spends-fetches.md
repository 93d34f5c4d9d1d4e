# A job that worked in its first launch got `EIO` in its second
Case: `operator2-replay-spends-fetches`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three passes over small files that outgrow the caches worked once. With a trace or an order, the same launch ran out of fetches.

**Cause.** Neither has the sizes of small files, so the root and the nodes counted them as empty. They fetched all of the input ahead, and it was evicted before ranks came.

**Fix.** `--path` input is left out of traces, and its content out of orders: its own walk knows what fits. The root counts the bytes that its replay brings, and stops at what the caches keep.
A node counts a file of unknown size outside the software as a chunk. So an order of such files is followed less far ahead, which was not timed.

**Test.** `TestAnOrderLeavesInputToItsOwnWalk` and `TestAnOrderOfSmallFilesIsFollowedOnlyAsFarAsTheCachesKeep`, seen to fail without the fix. `TestARankAtAGateHurriesThatStepAndNoOther` now names its `/sw` as software, and asserts the same.

**Tried and wrong.** To bound only the root left the nodes, whose first eight steps took 1,024 files unasked. To add those chunks to the known bytes moved the gates, and a rank that skipped most files earned more steps.
