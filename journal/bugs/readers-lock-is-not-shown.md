# `F_GETLK` does not show another reader's lock

Case: `readers-lock-is-not-shown`. Status: fixed.

**Found by** the developer. It is the price of [testing `fcntl`'s locks on storage](sqlite-reader-passes-writers-lock.md).

**How it shows.** A process holds a shared `fcntl` lock on a cached file. Another on that node asks `F_GETLK` whether it could lock the file for writing, by that name or by a hard link. It is told that nothing is in the way. Storage shows the reader's lock, and so did the cache before.
No lock is granted wrongly, since every exclusive one is refused.

**Cause.** A FUSE mount chooses once whether the kernel keeps `fcntl`'s locks, or hands all such calls to the mount. It took them, to test for a writer, and kept none.

**Fix.** The mount keeps each owner's ranges in the state that outlives the mount process. It hears of no `close`, so it notes the descriptor that took a lock, and asks `/proc` whether that is still open before it shows the lock. It also sweeps the table whenever that has doubled.

| option | why not |
|---|---|
| Let the kernel keep them again | The mount then hears of no lock, and SQLite reads a writer's unfinished rows in silence. That bug is worse. |
| Have the kernel keep a lock that the mount has granted | FUSE has no such reply. |
| Release locks at FUSE's flush | Not built. It is a request at each `close` of every file, and does not tell when an open file's last descriptor goes. |
| Read the call from `/proc` at each lock | Built first. SQLite's query of one row took 433 and 553 µs, against 116 and 293 with no table, at a load of 240 on 32 cores. The mount now remembers the descriptor, and only checks it: 124 and 133 µs, against 121 and 88. |

**Cost.** A tester found 8 processes on 8 databases 44% slower. The remembered descriptors were in 256 slots by hash, so two processes could take turns to evict each other. They are now the latest 1,024.
For 32,000 queries by 8 processes, at a load of about 400, the launch took 4.2 CPU seconds with no table, 4.9 with the slots (once 6.5), and 4.7 now. Those are medians of 9, 4 and 5 runs, so the gain is within their noise.

**What is left.** [A close can pass unseen](lock-follows-its-descriptor.md).

**Tests.** `TestAReadersLockShowsAsOnStorageUntilItIsReleased` and `TestLocksThatAreNeverReleasedAreSweptAway`. The two checks that had been weakened are as they were: `locks` in `e2e/posix_checks_test.go`, and `TestWhatARankHoldsOutlivesItsMountProcess`.
