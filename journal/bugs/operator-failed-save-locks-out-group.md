# A failed `save --group` took the good snapshot from its group
Case: `operator-failed-save-locks-out-group`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Every launch by the first group failed, even after another save.

**Cause.** `FILE.versions` was given to the new group before any check.

**Fix.** Its group is never changed. The first shared version opens it to everyone as it is published, and each version's own mode decides. So a change of group also leaves running jobs their version. A directory that an earlier release left with the wrong group needs one `chmod go+rx`. The cost is that others can see versions' names and sizes.

**Test.** `TestAFailedSaveLeavesTheGroupItsSnapshot`, seen to fail without the fix.
