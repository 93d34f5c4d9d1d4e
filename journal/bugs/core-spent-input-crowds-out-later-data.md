# After the three allowed passes over large input, a small test set that each node reads once gives EIO
Case: `core-spent-input-crowds-out-later-data`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** The last pass filled every keeper for good.

**Fix.** Once the job has had more last fetches than room, those beyond half of a cache give way to new items. So later data is shared if it takes up to about a quarter of the caches. See [the design and its cost](../fetch-budget.md).

**Test.** `TestTheLastPassLeavesNoSlowNodeBehindAndLaterInputIsStillShared`.

**Runs.** Right 5 of 5.
