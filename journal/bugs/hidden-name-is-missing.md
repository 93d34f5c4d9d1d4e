# A directory that storage hides from listings is "not found" unless it has one of seven names
Case: `hidden-name-is-missing`. Group: `weak-proof`. Status: open.

**Found by** an independent tester (a model).

**Cause.** A listing is taken for proof of a miss.

**Tried and undone.** Asking storage for every name that begins with a dot made the case right in one run, but storage can hide any name. Only a lookup of every miss would do, and that is the load which the cache is there to remove.
