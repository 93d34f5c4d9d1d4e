# A job that PBS moved to another server lost its record
Case: `moved-pbs-job-loses-its-freeze`. Group: `store`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** On a mock, the next submission removed the record, and the job failed as lost.

**Cause.** A job that `qselect` did not list was taken for ended.

**Fix.** The record is linked to the ID that `qsub` prints. It goes only when `qstat ID` says that the job is unknown or finished. With no ID, it stays while it is listed, and for three days at least.

**Test.** `TestARecordOfPBSGoesOnlyWhenItsIDIsUnknown`. No real PBS server has run this.
