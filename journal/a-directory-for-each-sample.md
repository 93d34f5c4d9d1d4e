# What does a node keep for a data set with a directory for each sample?

The target was a snapshot of 10 million such files in 1 GB of a node's memory. **It is missed.** The figures are single runs of one node with four ranks, and files of 90 bytes, by heap profiles and a cgroup's counters.
The machine was overloaded, so no time here is exact.

## From a snapshot

| part, with 200,000 samples and no limit | bytes a sample | is it freed? |
|---|---|---|
| the kernel's pages | 4,096 | when memory is short |
| the kernel's inodes and names | 2,400 | when memory is short |
| `mount/fuse`'s two inodes | 490 | when the kernel forgets them |
| their cells in the shared state | 256 | reused then |
| `image`'s nodes | 325 | when the kernel forgets them |
| the manifest and its index | 125 | never |

I expected a leak, and there is none. With a limit of 256 MiB, the same job ended well with 19 MB of inodes in place of 97. With 384 MiB, so did 500,000 samples.
So only the manifest grows with the data set, and nothing was changed for snapshots.

The start needs more than the rest of the job. With 500,000 samples the job's peak was 248 MiB, and under a limit of 256 MiB, with the cache's file in RAM too, its mount process was killed and the launch failed.
Beside the manifest of 55 MB, it has several copies of the stored 10 MB, and 52 MB of garbage from encoding that for the next mount process.

**Ten million samples would take 1.25 GB, and about twice that at the start.** Nor can they be saved in one snapshot: they are 20 million names, and format 1 allows about 13 million.
By these figures 1 GB serves about 3 million, which was not run. The target needs a manifest that is read in pages, and so a new format.

**Not built: invalidating the oldest inodes.** That notification takes the directory's lock, and so can wait for a lookup which only the sender can answer, as [a store](../internal/mount/fuse/blank.go) can.
It would also drop pages that a second epoch could use, though the kernel does so itself when it must.

## From live storage

Here there was [a leak](bugs/directories-never-freed.md). With 40,000 samples:

| part | bytes a sample | now |
|---|---|---|
| the plan's record of the directory | 750 | kept for one directory for each 64 KiB of the job's RAM. Others last while the kernel holds them |
| the view's nodes, of which the record pinned the directory's | 310 | freed with the record |
| decoded listings, which pinned it too | 220 | at most 32,768 listings; it was 420,000 of one name |
| the root node's cache process: the ledger's index, the window's stamps, the replicas' rows | 1,350, and 560 for each further sample | the same |

Ranks' files are still guessed in a directory that the plan does not keep, but no sweep starts there or goes below it. To give such a directory no plan at all would save more, but would end all guessing in a set of many videos' frames.

## Saying that input will take long

Named input that would take storage over a minute, at 2,000 operations a second or at `--storage-ops`, now shows its progress. If its files are small, a snapshot is advised before ranks start.
The rule goes by the sampled size and not by a measured rate, since no rate is known at the start, and ranks that compute would make any input look slow.
So slow storage with under 40,000 files is still silent, and so is a root node that has taken over.

## The operations of a first epoch

4,000 files of 900 bytes in shuffled order, on the stand-in with 0.5 ms added to each operation:

| | operations a file | seconds |
|---|---|---|
| no cache, 8 readers | 2.00 | 4 |
| 2 nodes of 4 ranks | 3.25 | 11 |
| 2 nodes of 32 ranks | 3.20 | 7 |

On storage that needs no [looks](shared-looks.md), 20,000 files took 3.02 each, in order or shuffled. So the operations are 1.6 times those with no cache, and there is none to remove.
The time is still over 2.5 times as long. The likely cause, which was not measured, is that a shuffled read cannot be guessed: a rank waits for three operations in a row, and then for a round of looks.
The next thing to try is to let the walk of named input go on while ranks read, if the input fits. That would cost a job which reads only part of it.
