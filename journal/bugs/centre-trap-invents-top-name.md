# Before a job's cache has started, any name directly under `/treecache` can look like a directory

Case: `centre-trap-invents-top-name`. Section: 5. Status: open.

**Found by** an independent tester (a model) of a centre's installation.

**How it showed.** `realpath -e /treecache/nope` succeeded. `stat` and `open` are right, but `readlink` and `open` with `O_PATH` ask nothing after the lookup.

**Cause.** The trap answers such a lookup at once, since [to hold it would block the mount](../holder.md#the-deadlock).

**Fix.** None. To answer with a symlink would hold both calls, but would give a false `ELOOP` for `O_NOFOLLOW`.
