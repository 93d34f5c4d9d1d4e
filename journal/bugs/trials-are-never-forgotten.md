# After four trials, every new root of a job had to lead for 9 minutes before it could give way

Case: `trials-are-never-forgotten`. Section: 13. Status: fixed.

**Found by** a model, from reading the code. It was not run on real processes, since that takes hours.

**How it showed.** Only in a test on a simulated clock.

**Cause.** Each trial lengthened the wait for the next, however long ago it was.

**Fix.** Only those of the last hour do, in proportion to the deadline.

**Test.** `TestTrialsOfLongAgoHoldUpNoOther`, seen to fail.

**Tried and wrong.** Nothing else was tried.

[Hedges](../bad-root.md) have since replaced trials, and their unit tests.
