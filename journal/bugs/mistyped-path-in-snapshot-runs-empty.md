# A mistyped `--path` below a saved directory was accepted, so ranks found no input
Case: `mistyped-path-in-snapshot-runs-empty`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The first fix of `tools-purged-data-set-refuses-path` accepted any path there, and wrongly called that a cost.

**Fix.** A path that storage lacks is looked up in the snapshot.

**Test.** `TestAJobsLineStillWorksOnceItsSavedTreeIsPurged` fails without the fix. The case is right in 5 of 5 runs.
