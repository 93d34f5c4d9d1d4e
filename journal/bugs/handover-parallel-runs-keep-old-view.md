# After two runs side by side had ended, the next step read the first one's view
Case: `handover-parallel-runs-keep-old-view`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It read old input, and the directory in place was still read-only. It came with [the handover](../giving-back.md).

**Cause.** The second launch counted as a user of the first one's view, and the next step began before the next try.

**Fix.** Another launch's processes do not count, and a later step waits for a try. Only the second has a Go test.

**Test.** `TestAKilledRunGivesBackThePrefixAndItsCovers`. The case was right 5 times of 5.
