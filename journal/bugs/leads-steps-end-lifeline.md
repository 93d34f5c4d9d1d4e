# After 1,000 steps with mounts of their own, the lifeline ended
Case: `leads-steps-end-lifeline`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of earlier leads.

**How it showed.** When the front was later killed, 4 workers ran the other copy on their path.

**Cause.** The lifeline closed ended steps' connections only after 3 s with no new one, and took a receive that failed for lack of descriptors for the front's death.

**Fix.** It closes them before each receive, and ends only when the front's socket is hung up. The front's anchor had the same mistake, and kept every step's connection until its queue was full; it now drops the ended ones.

**Test.** `TestTheMountsOfEndedStepsAreLetGo`, seen to fail without the fix.
