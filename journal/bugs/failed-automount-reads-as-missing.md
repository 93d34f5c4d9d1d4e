# One failed automount of an export named `lib` leaves its files "not found"
Case: `failed-automount-reads-as-missing`. Group: `weak-proof`. Status: limit.

**Found by** an independent tester (a model).

**Cause.** An automounter says `ENOENT` both for a failed mount and for no such name, and the cache believes it for names that programs seek everywhere.

**Tried and undone.** Without `lib` among those names the case was right in one run. But any right job that seeks `lib` in the directories above its own would then fail. Promise 4 forbids changing the answer later.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
