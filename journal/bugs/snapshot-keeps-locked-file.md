# A snapshot that is saved while a writer has a file locked serves it to readers that lock
Case: `snapshot-keeps-locked-file`. Status: fixed.

It was the rest of [`writers-lock-unseen`](writers-lock-unseen.md). The snapshot had the bytes that storage had, as a copy by `cp` would.

| option | verdict |
|---|---|
| A job tests the lock on live storage | Not built. A snapshot outlives its tree, and the writer may have finished since. |
| The save leaves a locked file to live storage | Not built. That is served only while it has not changed, and its writer is about to change it. |
| The save waits for the lock | Not built. The writer will most likely write, and the save then fails all the same. |
| **The save fails, and names the file** | Kept. |

The save takes a shared lock and lets it go before it reads a file's last chunk. That chunk is read even of a file that is all holes, and its proof shows that the file has not changed.
An empty file is not tested, so a usual lock file stops no save. Nor is one that is taken unchanged from the previous version.

**What a snapshot leaves out.** An independent tester (a model) found that a file which was closed to the saver also gave its lock untested, though it comes from live storage. The root now tests it, like any live file.

**Cost.** Two more calls for each file that a save reads. They were not timed, and the stand-in does not count them. For that moment the save holds the lock as any reader would, so a writer that will not wait can be refused.

**What is left.** A snapshot from 57faf446 or earlier was not tested, and saving again keeps its unchanged files.

**Test.** `TestASaveRefusesAFileThatAWriterHasLocked` and `TestAReaderGetsNoLockOnALockedFileThatASnapshotLeavesOut`, each seen to fail without its fix.
