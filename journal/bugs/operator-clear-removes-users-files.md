# `memory --clear` deleted the user's files that were named by an MD5
Case: `operator-clear-removes-users-files`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `HEX.data` and a directory `HEX.index` beside the memories were removed.

**Cause.** Those were the names of an early release's memories.

**Fix.** They are no longer recognised, and must be removed by hand. A memory's directory goes only once it is empty of what launches write.

**Test.** `TestClearRemovesOnlyWhatLaunchesWrote`, seen to fail without the fix.
