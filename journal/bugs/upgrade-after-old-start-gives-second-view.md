# After an early build's `start`, an upgraded `run` started a second cache

Case: `upgrade-after-old-start-gives-second-view`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** edae2e4 ran `start`, and the program was replaced. The next step read a changed file, and exited 0.

**Cause.** That build's `TREECACHE_CACHE` names no job, so the cache was taken for another job's.

**Fix.** Where the description is that old, the job is read from its launcher's own variables. The step then becomes that build, and shares its view. A job that merely inherits the variable still gets a cache of its own.

**Test.** `TestACacheThatNamesNoJobIsThatOfItsLaunchersJob`.
