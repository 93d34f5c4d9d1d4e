# After a purge, a job ran the snapshot of a stranger who had made its directory again
Case: `stranger-remakes-snapshot-directory`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** An unchanged job line ran the stranger's program.

**Cause.** Only the snapshot's own directory was looked at.

**Fix.** Each name on the way that lies in a sticky directory that all can write must be root's, the user's, that directory's owner's, or that of someone who shares a group with the user. So where all users share a group, it stops nobody.

**Cost.** One more walk of the path for each launch. A stranger's public snapshot in such a place must be copied first.

**Test.** `TestNoStrangerMayHaveMadeTheWayToASnapshot`. Each failed without the fix.

**Runs.** The case is right 5 of 5.
