# `treecache submit` failed in a rank of a frozen job
Case: `rank-cannot-submit-frozen-job`. Group: `first-week`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** It said that the environment was on a mount of the cache itself.

**Cause.** The rank's `PATH` has the launch's prefix.

**Fix.** `submit` first takes the prefix off its variables, arguments and working directory, as the shim for `sbatch` does. The new job gets the environment as it is on storage then. A rank that has the environment cached in place cannot see storage's, and is still refused.

**Test.** `TestARankOfAFrozenJobCanSubmitAnother`.
