# An SQLite reader got its lock though a writer held the database

Case: `sqlite-reader-passes-writers-lock`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `journal_mode` MEMORY, a rank saw 8,276 of 10,000 rows of an uncommitted transaction, and the job exited 0. Storage said "database is locked".

**Cause.** The node's kernel kept `fcntl`'s locks, so the mount never heard of them, and the root tried only `flock`.

**Fix.** They now come to the mount, and [the root's one test for each file](writers-lock-unseen.md) also asks `F_OFD_GETLK`, which takes no lock. So does a save.
That test now goes by the file's size and modification time, and not its change time. Otherwise a hard link that conda makes to `proj.db` would fail a job that has its bytes already.

**Cost.** Each lock and release is a request. A query of one row, in a transaction of its own, took 77 µs in place of 12, in two runs each on a busy machine. One transaction around many queries, or `immutable=1`, avoids that.
FUSE gives the locks to the kernel or to the mount, never both. The mount keeps none, since shared ones cannot conflict. So [`F_GETLK` no longer shows a reader's lock on the same node](readers-lock-is-not-shown.md).
A database that is removed or rewritten during the job, before any rank has locked it, gives `ESTALE` at the lock even if its bytes are cached, [unless it was preloaded or secured](cached-database-needs-storage.md). A writer's lock on any range counts, so SQLite's `RESERVED` lock does too.

**Test.** `TestAReaderMeetsAWritersLockOnARangeOrAnEmptyFile`.
