# After `start` was killed and swept away, later steps began new caches
Case: `start-swept-launcher-gives-second-view`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** They read live storage, with none of `start`'s flags.

**Cause.** Another launch's sweep removed the only sign that the cache had not been stopped.

**Fix.** Sweeps spare that directory while the session that called `start` lasts. A shell in another session that was given the variables is protected only so long.

**Test.** `TestAStepStartsNoSecondCacheInPlaceOfOneThatWasNotStopped`. The case was right 5 times of 5.
