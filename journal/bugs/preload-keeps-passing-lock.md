# A lock that is held only while `--preload` passes makes an unchanged SQLite database unusable for the job

Case: `preload-keeps-passing-lock`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

**Kind.** Regression of 132d86ec (right at a7cbcbe9); loud, but late. It takes another process with a lock at that moment.

**Promise.** C21 (a preload that succeeds has all ready), M21. The message "is locked by a process" is false by then.

**How it shows.** Another process has `BEGIN IMMEDIATE` open during the preload, then rolls back and closes. The file's change time never moves. The preload succeeds with no warning. Three seconds after the lock has gone, a rank's first query gets "disk I/O error", and the job exits 1.

**Runs.** 3 of 3 at 49bea407; right 2 of 2 at a7cbcbe9.

**Control.** `CONTROL=1` (released before the start) passes. So does `FLAG=--path`, with the same lock at the same times.

**Cause.** `root/database.go`: `testDatabaseLock` fetches the `KindLock` item, and a refusal is kept for the job as a success is. Securing shares this code (not run).

**Fix.** The early test is an item of its own. A rank's first lock takes its answer only if it found no writer, and otherwise tests storage again.

**Test.** `TestAPreloadedDatabaseNeedsNoStorageForItsFirstLock`.
