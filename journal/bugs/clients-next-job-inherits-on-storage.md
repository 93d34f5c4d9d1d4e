# A job that a step submits after a `pip install` never caches that environment, though its launch says "cached"
Case: `clients-next-job-inherits-on-storage`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The next job said "cached", and read its environment from storage.

**Cause.** It inherited `TREECACHE_ON_STORAGE`.

**Fix.** `run` drops that variable. The wrapper sets it anew where it applies.

**Test.** `TestWhatAnotherCacheLeftOnStorageIsNotInherited` failed without the fix. The case is right 5 of 5.
