# A program that can only be executed was passed over for another
Case: `reports-execute-only`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of other projects' bug reports.

**How it showed.** A search of `PATH` ran an older version, with exit 0. With no flag that had ended already, but not under `--software` or in place.

**Cause.** The root cannot read the file, and searches go on after `EACCES`.

**Fix.** A rank's own program then runs from storage. Any other attempt to run such a file from the cache is an `EIO`, which kills the rank and fails the job.

**Test.** `TestAProgramThatCanOnlyBeExecutedIsNeverPassedOver`, seen to fail without the fix.

**Tried and wrong.** Showing the file as a symlink to storage was not tried, since it would make up attributes.
