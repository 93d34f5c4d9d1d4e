# A job whose first use of `/treecache` is inside `unshare -Urm` waits 20 s and is cancelled
Case: `first-use-in-unshare-ends-job`. Group: `starting`. Status: open.

**Found by** an independent tester (a model).

**How it shows.** The job is cancelled, with the reason. It runs if its script has looked inside `/treecache` before.

**Cause.** The cache is mounted over the trap, and that mount does not reach a private namespace.

**Fix.** None was built. The helper could mount the cache in the caller's namespace, but its owner could then clear `nodev` on a file system that they serve. A trial with an empty tmpfs confirmed that: root mounted it there with `nodev`, and the owner's `mount -o remount,bind,dev` cleared the flag. Serving the cache on the trap's own connection would mend it, but a connection could then not change hands between launches as it does now.
