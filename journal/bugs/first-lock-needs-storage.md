# The first lock on a cached file needs storage

Case: `first-lock-needs-storage`. Status: open.

**Found by** the developer, as the rest of [the bug with preloaded databases](cached-database-needs-storage.md).

**How it shows.** A file is cached, and is no SQLite database that was preloaded or secured. Storage stalls, or the file is written or replaced, and only then does the job first lock it. The call gives `EIO` or `ESTALE`, and the job fails.

**Cause.** [The root tests for a writer when a rank first asks for a lock](writers-lock-unseen.md). For `flock` that is old, and for `fcntl` [it is new](sqlite-reader-passes-writers-lock.md).

**Why the test cannot go by less.** Take two files that were cached, and have been written since. A writer had the first locked and half written at the instant, and has finished. Nobody ever locked the second. By the first lock, storage shows the same of both, and to grant it gives half-written data in silence.
So only a test with the read itself can tell them apart. Undoing the test for `fcntl` brings that wrong answer back, which is worse than this error.

**Left to try.** Ask `F_OFD_GETLK`, which takes no lock, with the first read of every file. That is one more call on storage for each file of every launch.
