# A node that could not delete its directory failed a right job
Case: `start-idle-host-disk-fails-job`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `run` exited 1 with "did not end cleanly".

**Cause.** Errors of cleaning up were part of the exit status.

**Fix.** They are printed, and no more, also by `stop`, `local` and `node`.

**Cost.** None measured.

**Test.** `TestAHostThatCannotCleanUpFailsNoJob`, which failed without the fix. The case was right in 5 of 5 runs.
