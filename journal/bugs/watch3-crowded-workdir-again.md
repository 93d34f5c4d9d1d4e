# Output in a working directory of over some 60,000 names still kills ranks that import from it

Case: `watch3-crowded-workdir-again`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the ranks' watcher and other fixes.

**How it showed.** [The old case](stress-crowded-workdir.md), with 70,000 names.

**Cause.** The launch [pins only 2 MiB](steps3-listed-input-outgrows-node-memory.md) of such names.

**Fix.** If `--software` or `--path` covers the working directory, and the launch could not keep its names, the root lists it into the ledger before ranks start. A huge directory's published listing now settles the misses that a change has left unproved.
It costs a second fetch of that listing, and holds ranks for up to 5 s. A directory that takes longer than that, or that something else changes first, still gives `ESTALE`, as does a crowded one that is not the working directory.

**Test.** `TestOutputInAWorkingDirectoryWithMoreNamesThanTheLaunchKeepsDoesNoHarm`, seen to fail.

**Tried and wrong.** At first it listed every crowded directory in `--path`, which would put the names of large inputs in each node's memory again.
