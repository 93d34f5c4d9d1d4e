# With `--readers`, ranks get a clone's bytes if one node has mounted that, and it is written to

Case: `reader-on-clone-mixes`. Section: 3. Status: open.

**Found by** the author of [readers](../readers.md), by reasoning. An independent tester (a model) showed it on real processes.

**How it shows.** One of three nodes mounts a copy of storage's disk, with the same inode numbers and stamps. The copy's server overwrites a file during the preload. A rank on another node then read 15 MiB of the new bytes, with no error.

**Cause.** The stat that follows a read is the root's, and so is of the other file system.

**Fix.** In part. On a local or FUSE mount the reader now makes an ordinary stat after each read, which its client answers from memory unless it has cause to ask.
That ends the case of a write through the reader's own mount, to a clone or not yet committed, if that client's stamps show it. The test is `TestAReaderGivesNothingOfAFileThatWasWrittenThroughItsOwnMount`.
Those stats are not charged to `--storage-ops`, so a FUSE client that caches no attributes makes one uncounted operation for each chunk.

**Tried.** A forced stat would end all of it. It is in 7cadaf84. Six readers preloaded 800 chunks, in one run each on a busy machine:

| the reader's stat | operations, at 250 a second | at 2,000 a second |
|---|---|---|
| none | 1,028 | 992 |
| **ordinary (kept)** | 1,033 | 988 |
| forced, and shared by the reads under way | 1,751 | not run |
| the same, but it waits 80 ms for more | 1,482 | 1,273 |

Not tried: to force it when the root admits the chunks, which come in bursts, and to refuse a reader whose mount has another source than the root's.
