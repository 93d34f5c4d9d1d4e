# With `--readers`, ranks get a clone's bytes if one node has mounted that, and it is written to

Case: `reader-on-clone-mixes`. Section: 3. Status: fixed.

**Found by** the author of [readers](../readers.md), by reasoning. An independent tester (a model) showed it on real processes.

**How it shows.** One of three nodes mounts a copy of storage's disk, with the same inode numbers and stamps. The copy's server overwrites a file during the preload. A rank on another node then read 15 MiB of the new bytes, with no error.

**Cause.** The stat that follows a read is the root's, and so is of the other file system.

**Fix.** The reader too makes a forced stat after its reads, which those under way share. It counts towards `--storage-ops`. The script then passed 5 times of 5.
That stat has a group of its own. In the trial (7cadaf84) it shared the root's, so a reader that became the root could have skipped the check of ancestors.

**Tests.** `TestAReaderGivesNothingOfAFileThatAnotherMachineHasWritten` and `...ThatWasWrittenThroughItsOwnMount`. A lone read is now expected to take two operations, where it took one.

**Tried.** An ordinary stat was kept at first, since it costs nothing. But it shows only writes through the reader's own mount, and the promise comes before speed. Six readers preloaded 800 chunks, in one run each on a busy machine:

| the reader's stat | operations, at 250 a second | at 2,000 a second |
|---|---|---|
| none | 1,028 | 992 |
| ordinary | 1,033 | 988 |
| forced, and shared by the reads under way | 1,751 | not run |
| **the same, but it waits 80 ms for more (kept)** | 1,482 | 1,273 |

[Runs of 16 chunks for each reader](../after-the-hold.md) won most of that back at 2,000 a second. Not tried: to have a reader prove once that its mount shows a stamp that the launch has just made.
