# When the front died, another module ran
Case: `dead_front_local`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** A rank under `local` went on to the next match on its path, and the job exited 0.

**Cause.** A process counted as having software only by what the launch had found.

**Fix.** Software includes what a rank's program, script or search path names by the prefix, and a mount that dies under ranks fails the job. See [errors-fail-the-job](../errors-fail-the-job.md).

**Test.** `TestAMountThatDiesFailsTheJobOnlyUnderRanks`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
