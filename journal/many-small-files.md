# What does a data set of a million small files cost?

Live, each file costs storage three operations, so a million take 25 minutes. A saved snapshot is the way round that, but it had been tried only at 20,000 files.
All times are single runs on a shared machine, of an ordinary user, with `--compute` and the `wide` tree.

## A data set's snapshot was taken for software

| what every node paid for a million files | times 9,600 | now |
|---|---|---|
| the chunk table: 35 MB, which does not compress, and a map of it | 336 GB on links | unread, unless the snapshot takes over half of what the caches keep |
| the manifest: 14 MB on its link, and 76 MB of memory | 138 GB on links | the same; it is the floor of format 1 |
| a plan: each directory's listing and marks, a sweep of all once a sixteenth was used, and the first node's trace | | none |
| a whole chunk of 1 MiB for each file that it lacked | | the frame's slices, from a keeper |
| no hold, though 600,000 readers would each ask for another chunk | errors (reasoned) | held, as for any large file |

A save now marks a tree that has no software in its header, which earlier releases pass over. Going only by `--path` would have left the plain `--snapshot` slow.

| `samples`, on 8 cores | seconds | a node's CPU seconds | its own memory, MB |
|---|---|---|---|
| 1,000,000 files of 1 kB, 2 nodes of 4 ranks, 3 epochs: before | 94.5 | 177 | 1,531 |
| with no plan and no chunk table | 101.7 | 180 | 503 |
| and a frame that is read once is not kept | 92.3, 94.3 | 133, 137 | 486, 484 |
| 100,000 files of 10 kB, 16 nodes with caches of 256 MiB, 2 epochs: before | 42.4 | 19.0 | 251 |
| with all of that, and slices | 27.8 | 8.9 | 94 |
| the same, with the root killed; with a parent paused | 30.4; 30.4 | 10.3; 9.9 | 100; 90 |

A node is ready in 0.6 s, and storage serves 1,100 operations. Keeping each frame had cost 36 kB of garbage a file, and the collector a quarter of the front's CPU.
What is left is two FUSE requests a file, and about 400 bytes for each inode that the kernel holds. So it follows a node's share, and not the data set.

A file that the node lacks costs far more. One epoch of the million took 161 s on 16 nodes whose caches were each smaller than the snapshot, or 0.9 ms of a node's CPU a file.
That was not profiled. A frame is not aligned, so it is asked for as several slices, and one request for a range is the next thing to try.

**Wrong guesses.** I took the sweep for pure waste. On two nodes it paid for itself, which is why the second row is slower.
And slices were at first used at any size. With a snapshot of 1.1 times what the caches keep, reads then went to storage as pieces, and used up their fetches:
21,758 operations and no end in 100 s, against 1,261 and 88 s. They now need the same room as an unread chunk table, and that job takes 91 s.

**Tried and left out.** Frames of 8 KiB in place of 32 took 10.8 and 14.8 s against 13.3 and 14.7, on 200,000 files, and 33.1 against 27.8 on the 16 nodes.

## Saving

A first save of a million files takes 3.05 million operations, and took 2.0 GB of memory. Collecting garbage sooner took 30,000 files from 206 MB to 129.
A tree that no manifest could hold is now refused once it is listed, and not after all has been read.

Saving a million unchanged files again had not ended after 200 s, where the first save took 118, and showed no progress. A FUSE client proves one name of a directory at a time,
and the save went directory by directory. Now 48 take turns: with storage 1 ms away, 30,000 files take 3.7 s in place of 41, and the same operations.

## The hold

2,048 ranks with 8 readers each can ask for 16,384 files at once. That is 24.6 s of storage, and a read may wait 25. Readers pass through what is cached until each
waits for a file that is not, so a part of the hold protects nobody. **Such a job is therefore still held for nearly all of its input.** These ways round it were computed, and not built:

| option | outcome |
|---|---|
| count fewer readers, as by a node's cores | no hold, but errors for a job that does have 8 loaders a rank |
| walk in a random order, and delay each hit by up to 15 s | needs 39% of the hold here, and 97% at 9,600 nodes of 8 ranks; hits in the kernel cannot be delayed |
| answer a late lookup by a stat, so that the open and the read each have a deadline | the largest job with no hold grows from 1,250 ranks to about 1,900, for a third more operations |
| let some ranks start, and the rest as the queue allows | ranks meet at a barrier, and then all ask at once |

What did change:

- With a directory for each sample, even a job that needs no hold waited for all of them to be listed, which is ten minutes for 400,000. Such a tree is now walked depth first, and 550 ranks start within 10 s (simulated).
  Its first form let 700 ranks start too, since files come in bursts between the listings. A read's cost now includes its share of the directories.
- The root says how long the hold will be. For the million files it said 6 minutes at 2 s, and 24 at 12 s: that tree is lopsided, and listing it takes 25 s.
- It names the deadline that needs no hold, 62 s here. With `--deadline 61s` the job was ready in 0.6 s.

## Input that outgrows the caches

The warning came after ranks had started, and saw only the top directory. It now comes first, and goes by three ways down the tree. It asks for stats, since an entry would spend one of a file's fetches.
It counts files against the index's rows too. [That limit](bugs/stress-tiny-files-eio.md) stands for live files, and its case failed in the third epoch, so the warning says "at most". From a snapshot, the same case passes.
