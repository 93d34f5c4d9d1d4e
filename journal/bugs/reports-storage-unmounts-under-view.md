# A job's use of `/treecache/projects` did not keep `/projects` mounted
Case: `reports-storage-unmounts-under-view`. Group: `site-view`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A plain `umount` of storage succeeded under a job on a shared node, whose `getcwd` then failed for good.

**Cause.** The view was a copy of the top mount alone. Linux looks for busy copies only on copies of a mount's parent.

**Fix.** The view has the directory that storage hides, and on it a copy of each mount, as if it had been there before them. The service takes those apart in a short-lived mount namespace.

**Cost.** One more line in the mount table for each top-level mount.

**Test.** `TestAUseOfTheViewKeepsStorageMounted` failed without the fix, and passed 20 times of 20 with it. The find has no script. A real automounter was not run.
