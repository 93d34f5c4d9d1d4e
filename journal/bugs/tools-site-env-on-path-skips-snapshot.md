# With `/treecache` on `PATH`, `run --snapshot` ran the live code
Case: `tools-site-env-on-path-skips-snapshot`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Ranks imported a package as it was edited after the save.

**Cause.** The shell's search for `treecache` started the automatic cache, and the launch left `PATH` leading there.

**Fix.** That search is answered from storage, and starts no cache. A launch that lacks `/treecache` moves its ranks' paths to its own prefix.

**Test.** `TestNeitherPlanningNorTheSearchForTreecacheCostsALaunchThePrefix`. The case was right 5 times of 5.
