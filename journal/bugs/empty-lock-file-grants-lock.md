# A rank got a shared lock on an empty lock file that a writer held

Case: `empty-lock-file-grants-lock`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A writer held `table.lock` and had written half of `table`. `flock -s table.lock grep -c "" table` counted 500 of 1,000 rows, and the job exited 0.

**Cause.** [The test of a writer's lock](writers-lock-unseen.md) left out empty files, as having no bytes to be wrong. But they guard other files.

**Fix.** The root tests them too. It ignores their times, since a program may truncate a lock file as it opens it.

**Cost.** One test on storage for each such file in a job. A lock file that has been removed or replaced since the start now gives `ESTALE`.

**What is left.** A writer that held an empty file at the instant, and has let it go by the job's first lock, leaves no trace on it. What it has written since gives `ESTALE`, unless that was cached before. An empty file in a saved snapshot is not tested.

**Test.** `TestAReaderMeetsAWritersLockOnARangeOrAnEmptyFile`.
