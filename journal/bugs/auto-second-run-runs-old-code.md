# With an environment under `/treecache`, a second `run` ran old code
Case: `auto-second-run-runs-old-code`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its ranks imported a package as it was before the first `run`, and the job completed.

**Cause.** Planning followed a `#!` line into `/treecache`, which started the automatic cache for the rest of the job.

**Fix.** To a launcher that is planning, the trap is a symlink to storage. A launch that lacks `/treecache` moves its ranks' paths to its own prefix.

**Test.** `TestNeitherPlanningNorTheSearchForTreecacheCostsALaunchThePrefix` and `TestALaunchThatLacksThePrefixMovesItsRanksPathsToItsOwn`. The case was right 5 times of 5.
