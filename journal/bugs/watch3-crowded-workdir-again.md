# Output in a working directory of over some 60,000 names still kills ranks that import from it

Case: `watch3-crowded-workdir-again`. Section: 9. Status: open.

**Found by** an independent tester (a model) of the ranks' watcher and other fixes.

**How it showed.** [The old case](stress-crowded-workdir.md), with 70,000 names.

**Cause.** The launch [pins only 2 MiB](steps3-listed-input-outgrows-node-memory.md) of such names.

**Fix.** None was tried, for lack of time. The root could list the directory into the ledger before ranks start.
