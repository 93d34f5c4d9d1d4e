# How can input avoid the root's one link?

## The problem

Every byte of input entered and left the root once. In [the main job](where-the-time-goes.md), the preload of 200 GB took 375 s, where storage's cap needs 97 s, and 498 machines were idle meanwhile.
No tuning changes that: the link alone needs over 220 s.

## What was built

With `--readers N`, a chunk's first fetch takes its turn in the root's queue and its grant as before. Then (`root/delegate.go`, `storage/split.go`):

1. Another node reads it, and keeps the bytes outside its cache.
2. The root validates the file, by the stat that its reads share already, and looks at the directories above it.
3. The root admits the chunk. The reader caches it and gives it to its replicas. Once they have it, the root refers whoever asked to them.

It is off by default, since only the root is meant to read storage.

### Could the hedge carry it?

No. A hedged read is validated by the node that makes it, and is handed in through the root's link, which is what must be spared.
Readers that validate for themselves also share few stats, since each has only every Nth chunk: an earlier trial took 10.8 s that way, and about 6 s with the root's stat, at 250 operations a second.

The two share one part. A hedge had a ticket, so that a repeated call read nothing. Now a request that carries a grant is never repeated (`Table.CallOnce`): it goes over one link, and so reaches one process at most.
The tickets are gone. With ordinary calls in its place, the simulated tests of a restarted reader fail.

### What differs from the root reading

| on the reader | what covers it |
|---|---|
| Its client has old pages, or a local writer's dirty ones. | It reads by direct I/O, and declines where there is none. |
| Its client has old attributes, or its mount shows another file system with the same inode numbers. | Before its first read of a file, storage itself must give it the snapshot's change time and size. A forced lookup does that at no extra cost. |
| The file changes after it was opened. | The root's stat begins after the reader has replied. |
| A directory above is swapped while it opens the file. | The root's looks come later, too. The root cannot tell when a reader opened a file, so any [doubt](bugs/output-then-rollback-mixes.md) about the way voids the read, and the root reads that file from then on. |
| The file changed in the last hour, and so has digests. | The reader sends them, and the root records them before it admits the chunk. |
| It holds two reads of one chunk. | An admission names the time at which the root asked. |

**Two cases are not covered**, and only a stat by the reader after each read could show them. Both need a writer during the job that the root's storage does not hear of:
a reader that has mounted a clone, under the same source name and with the same inode numbers and stamps, which is then written to; and a FUSE server that shows its own machine's writes to direct reads before it commits them.
A tester reproduced the first, so [each reader now makes a forced stat too](bugs/reader-on-clone-mixes.md). That costs a quarter more operations or worse, and the figures in this entry are from before it.

### Faults

| a reader | it costs |
|---|---|
| has no mount, or sees another version | nothing: the root reads under the same grant |
| is killed, restarted, cut off or paused | one fetch for each chunk that it had |
| hangs in storage | the same, after 3 s, a stat by the root and 1.5 s more. Storage that stalls for all costs no fetch, since that stat stalls too |
| has not placed its copies after 8 s | the same |

It then gets no chunk for a minute, and the next reader takes its share. Only a first fetch with two more left is delegated, so the root always has those.
A read that was given up on no longer counts towards `--storage-calls`.

`--storage-ops` is the root's budget. It pays for each read before it asks, and for the lookups that a reader reports just afterwards.

## Which node reads

The readers are the root and the nodes after it on the ring, at most 128, so the root's connections stay few: 201 in a simulated job of 1,000 nodes.

The plan was that a chunk's first replica reads it. But every reader must look each file up, so 128 readers of files of 100 MB would cost two operations a chunk or more.
A file is therefore shared by one reader for each 16 chunks, [later in runs](after-the-hold.md#three-mends). Only where that comes to all nodes does the replica read, which spares a trip: during a hold on 8 machines the network carried the input 1.00 times with 8 readers, and 1.83 times with 4.

## Figures

These are single runs on one busy machine (a load of 120 to 250 on 32 cores), so only the links' caps and the counts mean much.

    tcbench netns --machines 8 --link 1Gbit --ranks 2 --compute --workload parts --bytes 2GB --files 4 --plan-flag=--readers=8

| | one reader | 8 readers |
|---|---|---|
| 2 GB in shards | 17.5 s | 8.6 s, 9.2 s |
| 4 GB, with `--storage-ops 250`, at which its 3,815 reads alone take 15.3 s | 34.9 s; 5,558 operations | 20.6 s; 4,799 operations |
| the same, with ranks held (`--plan-flag=--ranks=1000`) | | 21.6 s and 4,482 on the first form; 26.8 s and 4,750 at a load of 250 |
| 1 GB that every node reads | 10.8 s | 11.9 s |

**The targets were 1.25 times storage's cap, and 1.1 operations a chunk. These runs have 1.35 and 1.2.** At 250 operations a second, the 80 ms for which a stat waits gather few reads.
That larger groups form at 2,000 a second is likely, and was not measured. With one reader, the new `root_link_seconds` was 16.7 of the 17.5 s. The report's advice goes by it.

Each operation count includes about 150 for the ranks' scripts. The stand-in goes by paths, so each shared stat brings looks at directories with it, which Lustre and NFS do not need.

In the simulation, with storage four times as fast as a link, a held job of 3,840 ranks reads 15 GiB in shards in 1.00 to 1.05 times storage's time (32 nodes with 8 and 32 readers, and 320 with 16).

## What failed

These were found in the simulation, several by running its whole suite with four readers forced on.

| first form | result | now |
|---|---|---|
| A file's chunks took plain turns among the readers. | Shards of four chunks all began at two of eight readers: 26.2 s against 16.9. | Each lap starts elsewhere, as for replicas. |
| Every first fetch was delegated. | A stream that all nodes read came at 48% of a link, where its test asks for 68%. If it outgrew the caches, a sixth of it was fetched again, since replicas took repeated requests for a sign of use. Not counting the first request (6b8c1c52) left that at 349 of 2,000 chunks. | A chunk is delegated only if a walk fetches it, a held job names it, or the trees' heads see shards. |
| After a reader timed out, the root searched the replicas. | With the reader on a link of 1 MB/s, the search waited for that same node, and 102 reads failed. | The root reads at once. One read still failed after a preload, until the test had that node step back, as a real one does. |
| A reader had 3 s or 6 s to place its copies. | Just after a release, ranks' requests kept healthy readers' links that busy. | It has a third of the patience. |
| A new root delegated only what it knew to be input. | It found that out after all waiting reads had joined its queue, so they crossed its own link, and 781 failed. | Until it knows, it delegates all of a held job's chunks. |
| Each reader counted the bytes that it had entrusted. | By reasoning, replicas would learn too late that the job outgrows its caches. | The root sends the job's total. |

## The hold

Readers' bytes count as kept when replicas confirm them, so the hold measures the rate that the rest of the chunks will have. But pieces, small files and later fetches cross only the root's link.
So ranks count as few only if one reader's share of that rate could serve them. With 8 readers, simulated ranks get no error if, at their release, storage slows to two fifths, a reader dies or hangs, or the root is paused. The slowest call then takes 21.5 s.

## What it costs

- Delegated chunks are read one by one. On Lustre the root merges four into a request, so readers make up to four times its requests.
- A rank that waits for a chunk waits for both copies, and then asks a replica.
- A slow replica makes healthy readers look slow, and they rest. The root then reads alone, as it does without the flag.
- Shuffled reads of input that is not named do not look like shards, and stay with the root.
- It has not run on separate machines, or on real NFS or Lustre.

## On a quiet machine, and on forty

`tcbench netns --machines 8 --link 1Gbit --ranks 2 --compute --workload parts --bytes 2GB --files 4`, three runs each in turn.
One reader took 17.4, 19.2 and 19.8 s (3c9ca501), and eight took 7.3, 7.4 and 9.9 s (e5564d6c). In the three slowest runs the machine's host was short of cores.

[The main job on 40 machines](where-the-time-goes.md#with-several-readers) kept storage at 96% of its cap during the hold.
