# A reader gets zeros from an HDF5 file that a writer has locked, where storage refuses it
Case: `writers-lock-unseen`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** HDF5's writer holds an exclusive `flock` until the file is whole. The reader's shared lock stayed in its own kernel, and was granted.

| option | verdict |
|---|---|
| Each node takes the lock on storage | Not built. Every file would cost operations on each of 9,600 nodes. |
| The root tests each file that it fetches | Not built. Every launch would pay for it. To test a `flock` is to take it, so a prefetch could make another job's writer fail on a file that no rank wants. |
| **The root tests a file when a rank first asks for a shared lock on it** | Kept. |

The root takes the lock, lets it go, and checks that the file is still as at the instant. If so, the snapshot has what a reader with that lock would read. Otherwise the call gives `ESTALE`, and the job fails.
The answer is an item and goes in the ledger, so all nodes get the same one for the whole job. It takes no fetch. [An empty file is now tested too](empty-lock-file-grants-lock.md).

**Cost.** 200 small files on the stand-in, locked and read on two nodes, took 1,009 operations, and 612 with no locks. The second node added none. The stand-in does not count the lock and its release, which are calls on real storage.

A file that is locked for a moment, just when the root asks, fails the job, and a blocking `flock` does not wait for it. So does a file that is cached, then changed, and only then first locked: storage does not remember who held it at the instant.

**What is left.** The root sees only the locks that storage shares between machines, as a reader would. [`fcntl`'s locks are now tested too](sqlite-reader-passes-writers-lock.md). A saved file is [tested by its save](snapshot-keeps-locked-file.md).

**Test.** `TestAReaderGetsNoLockOnAFileThatAWriterHasLeftUnfinished`. With real HDF5 the reader was refused, and got the right sum once the writer had closed the file.
