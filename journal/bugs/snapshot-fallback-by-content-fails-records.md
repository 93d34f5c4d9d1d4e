# One shuffled pass over a large snapshot gives EIO for unchanged files, if their stamps cannot vouch for them
Case: `snapshot-fallback-by-content-fails-records`. Group: `later`. Status: open.

**Found by** an independent tester (a model).

**Kind.** A right job fails with no fault. It is not new: 8ddf5a4e and the release fail too. **Promise.** C10, and edge-cases.md: "files may come from storage instead. One that has changed then gives `EIO`". These have not changed.

**Trigger.** A snapshot outgrows the caches, and its files of several chunks are read once, in shuffled records. `Snapshot.Holds` is false: the files were under 40 s old at the save, or were stamped since by a `chmod` to the same mode. By the code, so is it on any storage whose stamps may be copies (not run).

**How it shows.** About 1,100 of 1,920 reads fail (860 in the release), and the job exits 1. None fails if the files were old at the save, or with no snapshot. With 5 nodes and one dead, each such read waits 26 s first.

**Cause** (from the code). `readLive` reads the whole chunk for each record, to check its address. It passes the rank's context on, so `piecesFor` takes that read for the kernel's read-ahead, and a second one gets `ErrCostlyGuess`. The stand-in storage had served most failing files only once. As demands, 16 records would still spend a chunk's three fetches.

**A fix to try.** Check a chunk's address once for the job, and note that the live entry holds it. Later records can then be read as pieces, as they are when stamps vouch.
