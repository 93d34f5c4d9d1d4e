# How much of the disk may a cache take?

## The problem

A cache took at most 16 GiB, though real nodes have terabytes. So data sets outgrew the caches for no reason, and then [failed in a later pass](unread-bytes.md).

## What was built

| question | answer | why not otherwise |
|---|---|---|
| Is the node the job's own? | It is if the job may use at least half of its CPUs. The cache then takes half of the free disk. | Only Slurm says so itself, and centres keep some cores back, so "all CPUs" would fail there. |
| When does the cache give way? | When under a quarter of what was free at the start is left, [unless the cache is small beside that](bugs/scratch-leaves-cache-no-disk.md). | A quarter of the whole disk would leave no cache on a disk that is 75% full of other things. |
| How? | [A budget](disk-budget.md) has since replaced this. Each second it looks. It takes its empty blocks out of use, punches out copies in transit, and gives up second replicas, 16 GiB at a time. | An item's only copy stays, since to drop it costs a fetch. |
| What of holes? | The root asks `SEEK_DATA` once for each stretch of a file that is 8 MiB short of its size. A chunk in a hole is not read, and is cached compressed. | A new kind of answer would have needed a branch in each reader. |

A hole still takes a grant and a share of a `stat`. The last chunk of a file is always read: at first it was not, and a save then missed a writer's lock.
The launch's estimates of size, and `--preload`, still count holes, since compressed storage also has few blocks.

## What grew with the size

| | before | now |
|---|---|---|
| opening a cache | a record and a row of the table for each MiB, used or not | only for those in use; 8 TiB touches under 8 MiB of the arena |
| the arena | at most 1 GiB, whose table describes 3 TB | 1/2048 of the cache, within 1/32 of RAM |
| the pause when a partner is lost, with a million copies | 0.98 s to promote them, and 0.92 s to queue them | 0.06 and 0.08 s, and the rest in later beats |

The last row is CPU time, in one run each of the replica's code alone. Peers give a node up after 0.6 s, so one loss could have spread from node to node.
A replica's records take 203 MiB of heap for a million copies.

## Left

No cache of over 1 GB was filled. By the code, these also grow with what a job has fetched, and were not measured: the time to replace a cache process, the root's stamps and edges,
and the ledger, whose 4 GiB count about 390 TB of chunks.

## Pages of 64 KiB

The root rounded each read up to a page, so a piece of 4 KiB came back as 64 KiB, and was refused. It now rounds only at the end of a file.
The mount also cuts pieces at its own size of page. Both are tested with that size set by hand, and not on such a machine.
