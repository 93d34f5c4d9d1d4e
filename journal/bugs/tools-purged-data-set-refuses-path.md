# Once a saved data set was purged, the job's line with `--path` was refused
Case: `tools-purged-data-set-refuses-path`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Each named path had to exist on live storage.

**Fix.** Snapshots are opened first, and input may lie in one. `--preload` of what only a snapshot has loads that snapshot.

**Cost.** Such a launch reads the snapshot's manifest once more.

**Test.** `TestAJobsLineStillWorksOnceItsSavedTreeIsPurged` fails without the fix. The case is right in 5 of 5 runs.
