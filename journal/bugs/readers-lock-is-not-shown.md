# `F_GETLK` does not show another reader's lock

Case: `readers-lock-is-not-shown`. Status: open.

**Found by** the developer. It is the price of [testing `fcntl`'s locks on storage](sqlite-reader-passes-writers-lock.md).

**How it shows.** A process holds a shared `fcntl` lock on a cached file. Another on that node asks `F_GETLK` whether it could lock the file for writing, by that name or by a hard link. It is told that nothing is in the way. Storage shows the reader's lock, and so did the cache before.
No lock is granted wrongly, since every exclusive one is refused.

**Cause.** A FUSE mount chooses once whether the kernel keeps `fcntl`'s locks, or hands all such calls to the mount. It takes them, to test for a writer, and keeps none.

None of these was built:

| option | why not |
|---|---|
| Let the kernel keep them again | The mount then hears of no lock, and SQLite reads a writer's unfinished rows in silence. That bug is worse. |
| Have the kernel keep a lock that the mount has granted | FUSE has no such reply. |
| Keep a table in the mount | It needs ranges for each owner, a request at each `close` to release them, and a place that outlives the mount process. That is no small change, but it is what is left to try. |

**Tests.** Two tests checked this, and are weaker until it is fixed: `locks` in `e2e/posix_checks_test.go`, and `TestWhatARankHoldsOutlivesItsMountProcess`. Their old forms are in the parent of dba313a8.
