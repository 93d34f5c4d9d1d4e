# On tmpfs, `mprotect` on a locked mapping gives `EIO` if some process has the file open for writing
Case: `writer-scan-deadlocks-on-tmpfs`. Group: `later`. Status: open.

**Found by** the author of [the fix](core4-writer-scan-deadlocks-root.md) that leaves it. One run; the control is right.

**Cause.** There a new mapping can store with no stamp, so the root searches `/proc` after every read, and waits for the rank's mmap lock. By the code, the same holds on any local disk but ext4, XFS and Btrfs, and on those once the root has changed or has dropped the file's handle.

**Not fixed.** Only the waiting rank's own `maps` can show that it is no such writer, and that needs the lock.
