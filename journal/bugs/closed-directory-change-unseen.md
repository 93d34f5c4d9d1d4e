# A job from a snapshot reads a new file from a closed directory, if storage's clock lags and cannot be read
Case: `closed-directory-change-unseen`. Group: `weak-proof`. Status: limit.

**Found by** an independent tester (a model).

**Cause.** An unread clock is taken to agree.

**Tried and undone.** Refusing any closed file that is newer than the newest saved one made the case right in one run. But it refuses, for good, a licensed part that was simply installed last. A change just before the save by a right clock, and one just after it by a lagging clock, have the same stamps.

**Why it is a limit.** Only a write shows storage's clock, and the user can write nowhere. To refuse all storage whose clock cannot be read would refuse every read-only software tree.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
