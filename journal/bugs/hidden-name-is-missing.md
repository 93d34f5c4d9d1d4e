# A directory that storage hides from listings is "not found" unless it has one of seven names
Case: `hidden-name-is-missing`. Group: `weak-proof`. Status: limit.

**Found by** an independent tester (a model).

**Cause.** A listing is taken for proof of a miss.

**Tried and undone.** Asking storage for every name that begins with a dot made the case right in one run, but storage can hide any name. Only a lookup of every miss would do, and that is the load which the cache is there to remove.

**Why it is a limit.** A listing that hides a name is the same as one of a directory that lacks it. To ask for every miss would cost the stack's ten misses a hit, and a snapshot could hold no such name at all. A flag that names the directory does have it looked up.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
