# A rank's child with its own environment read a second view
Case: `auto-child-with-own-variables-loses-view`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** It read `old` and then `new`.

**Cause.** A descendant was known only by `TREECACHE_PREFIX`.

**Fix.** An orphan that began after the launcher counts, whatever its variables. See [the handover](../giving-back.md).

**Test.** `TestWorkThatBeganWithALaunchKeepsItsViewThoughNothingNamesThePrefix`. The case was right 5 times of 5.
