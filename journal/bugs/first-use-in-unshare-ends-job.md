# A job whose first use of `/treecache` is inside `unshare -Urm` waits 20 s and is cancelled
Case: `first-use-in-unshare-ends-job`. Group: `starting`. Status: open.

**Found by** an independent tester (a model).

**How it shows.** The job is cancelled, with the reason. It runs if its script has looked inside `/treecache` before.

**Cause.** The cache is mounted over the trap, and that mount does not reach a private namespace.

**Fix.** None was built. The helper could mount the cache in the caller's namespace, but by reasoning its owner could then clear `nodev` on a file system that they serve. Serving the cache on the trap's own connection would mend it, but a connection could then not change hands between launches as it does now.
