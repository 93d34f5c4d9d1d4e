# A shared lock was granted on a file that was empty at the start, and had been written since

Case: `filled-empty-file-grants-lock`. Status: fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** The reader got its lock and an empty file, where the docs promise `ESTALE`.

**Cause.** [To allow for truncation](empty-lock-file-grants-lock.md), the test left out the size of an empty file along with its times.

**Fix.** It ignores only the times.

**Cost.** One `stat` for each such file in a job. A lock file into which somebody has since written a process ID now gives `ESTALE`.

**Test.** `TestAReaderMeetsAWritersLockOnARangeOrAnEmptyFile`.
