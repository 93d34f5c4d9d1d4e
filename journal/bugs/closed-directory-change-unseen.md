# A job from a snapshot reads a new file from a closed directory, if storage's clock lags and cannot be read
Case: `closed-directory-change-unseen`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** An unread clock is taken to agree.

**Tried and undone.** Refusing any closed file that is newer than the newest saved one made the case right in one run. But it refuses, for good, a licensed part that was simply installed last. A change just before the save by a right clock, and one just after it by a lagging clock, have the same stamps.

**Fix.** The same bound, but for a day at most. Of a clock that cannot be read, a save knows that it has reached the tree's newest stamp, and takes it to lag by under a day. If the tree has anything closed, the later of those two is the snapshot's clock. The format is as it was.

**Cost.** On such storage, a closed file that is newer than all saved ones, and under a day old at the save, gives `ESTALE`. A save a day later serves it, and the error says so. Snapshots that were saved before this fix keep their old clock.

**Test.** `TestAClockThatCannotBeReadIsBelievedOnlyAsFarAsItsStampsGo`, seen to fail. The case was right 5 times of 5.
