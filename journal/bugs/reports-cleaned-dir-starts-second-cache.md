# After `start`'s files were cleaned away, the next `run` began a second cache
Case: `reports-cleaned-dir-starts-second-cache`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** It read newer bytes, and exited 0.

**Cause.** A missing directory was taken for a stopped cache.

**Fix.** A step looks whether the launcher still runs with its directory deleted, and is then refused.

**Test.** `TestAStepStartsNoSecondCacheInPlaceOfOneThatWasNotStopped`. The find has no script.
