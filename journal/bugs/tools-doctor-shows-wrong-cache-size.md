# `doctor` showed the built-in cache size, and not the one that was set
Case: `tools-doctor-shows-wrong-cache-size`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** It had no such flag for the defaults to set.

**Fix.** It has, and uses the same rule as a node.

**Cost.** None.

**Test.** `TestTheCacheSizeShownIsTheOneThatLaunchesGet` uses what the fix added, so it was not run on the old code. The case is right in 5 of 5 runs.
