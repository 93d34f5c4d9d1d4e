# `run --snapshot` exited 127 once the live environment had lost the program
Case: `tools-snapshot-program-not-found`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The launcher looked for a bare name on live storage.

**Fix.** With a snapshot, only the rank looks.

**Cost.** A mistyped program is reported after the start, not before it.

**Test.** `TestAJobsLineStillWorksOnceItsSavedTreeIsPurged` fails without the fix. The case is right in 5 of 5 runs.
