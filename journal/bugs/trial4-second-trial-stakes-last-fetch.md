# A stall of 12 s, and then 4 s of errors, lost a file for the rest of the job

Case: `trial4-second-trial-stakes-last-fetch`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the root's handovers.

**How it showed.** Two trials spent two fetches. The last was put off until 19 s, and met the errors.

**Cause and fix.** Those of [`trial4-slow-read-never-ends`](trial4-slow-read-never-ends.md).

**Test.** `TestAnHeirKeepsASlowReadThatWouldOtherwiseNeedItsLastFetch`, seen to fail without the fix.

[Hedges](../bad-root.md) have since replaced trials, and their unit tests.
