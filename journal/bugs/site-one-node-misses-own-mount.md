# A batch job of one node can no longer read its script's own mount through the cache
Case: `site-one-node-misses-own-mount`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `EIO`, since the storage "is not mounted". 3cbe8d6 was right.

**Cause.** The cache of one node had moved into a step, which can have its own mount namespace.

**Fix.** If the user has FUSE mounts, a step is asked for its namespace. If that differs, the cache is the launcher's child.

**Cost.** Such a cache ends with its script, as in 3cbe8d6, even if ranks are still saving their work. An `srun` line is not affected. The question takes one step.

**Test.** `TestTheScriptOfOneNodeIsServedWithItsOwnGroupAndMounts` failed without the fix. The case is right 5 of 5.
