# A file that storage took 7 to 20 s to read gave `EIO`

Case: `trial4-slow-read-never-ends`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the root's handovers.

**How it showed.** With 9 s for each read of one file, two roots in turn gave way before their answer came, and the third was too late.

**Cause.** [A fix](core4-second-bad-client-keeps-lead.md) allowed an early second trial, which threw away the read that was under way.

**Fix.** That is undone, and its bug is open again. The file comes after 13 s, with two fetches.

**Test.** `TestAnHeirKeepsASlowReadThatWouldOtherwiseNeedItsLastFetch`, seen to fail without the fix.

[Hedges](../bad-root.md) have since replaced trials, and their unit tests.
