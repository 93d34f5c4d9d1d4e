# Two processes of one node both get an exclusive lock on the same cached file
Case: `front-locks-not-shared-on-node`. Status: fixed.

**Cause.** The kernel kept the locks, for each mount by itself. A node can have several mounts of one file, and a job has one on each node.

**Fix.** `flock` now comes to the mount process, which refuses an exclusive lock with `EROFS`. NFS 4.2 refused the same call on a read-only descriptor, with `EBADF`; NFS 3 granted it.
`fcntl` needs no change, since the kernel already wants a writable descriptor for an exclusive lock. Linux sends FUSE no lock on a directory, so those still bind only one mount.

**The overlay is gone.** Saved snapshots with Python lay under one for over 8 ranks, in a user namespace only. An overlay keeps locks for itself, and so would still have granted them.
[It had saved 3 s for 100 ranks](../unpacking.md#the-terminal-ioctl), on an earlier build; that was not measured again. Commit de1db3b0 still has it.

**Readers,** through the cache before and after, one run each:

| reader | before | after |
|---|---|---|
| HDF5 1.10.8: with locking required, and SWMR | right | right |
| SQLite 3.40.1: plain, `mode=ro`, and WAL with `immutable=1` | right | right |
| SQLite: WAL without that, and `vfs=unix-dotfile`, which both create files | an error | the same error |
| LMDB 0.9.24: read-only, with and without its lock | right | right |

**Cost.** A shared `flock` and its release are two requests: 91 µs in place of 2.3, on a busy machine. Since then the first one also [asks storage](writers-lock-unseen.md). `fcntl`'s locks, which SQLite and LMDB use, take no request. To send those to the mount too, as a trial did, would gain nothing.

**Tests.** `TestFilesBehaveAsOnPlainDisk` and `TestManyRanksOnASnapshotOfPythonGetNoExclusiveLock`.
