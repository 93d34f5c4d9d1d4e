# Which of a stream's wake-ups can go?

A node is to take 3 CPU seconds for each GB that all its ranks read, in 1.15 times what the links need. It now takes 3.1 to 3.35, so **the first is still missed**. The second held in three runs of four, on four machines.

Three processes woke for each part of a chunk. On 4 namespaces the cache process took 2.35 CPU seconds a GB, the front 0.85 and the helper 0.68. Scheduling was only about a sixth of the last two, so that is about all that wake-ups can give.

## On one node

`tcbench local --ranks 4 --workload input --files 3 --bytes 5GB --cache-size 500MiB --compute`, on 4 cores of a busy machine.

| | seconds | CPU seconds a GB | the front's | the helper's |
|---|---|---|---|---|
| before | 6.96, 7.38 | 2.48, 2.57 | 0.68, 0.70 | 0.84, 0.86 |
| **the front's reader answers the helper, which has one thread** | 6.09, 5.99 | 2.11, 2.01 | 0.53, 0.51 | 0.73, 0.68 |
| that, with raw system calls, and dropping pages before taking them | 7.15, 6.39 | 2.31, 2.13 | 0.59, 0.56 | 0.75, 0.73 |
| those, with the reader and the helper on one core | 6.77, 7.11 | 2.21, 2.38 | 0.51, 0.56 | 0.70, 0.75 |

Each half of the second row is in a process of its own, so the last two columns are each one's gain alone.

On 12 cores the reader's thread was the limit: 4 GB in shards took 3.2 to 3.4 s for 2.6 to 2.8. So it answers the helper only on up to four cores, and not for software, which it might have to decompress. There a lookup may wait some milliseconds behind the pager.
The helper needs no such test, since it passes orders to other threads only while it is behind. That alone was level on 8 cores: 2.85, 2.73 and 1.91 s for 2.79, 2.63 and 2.28.
In one of those three, with an input of three times the cache, some range was fetched twice. Ten more runs each, of this build and of one before [the new rule](one-rule.md), did not show it, and it was not traced.

## On separate machines

On one machine ranks are the limit, so the pager is always ahead of them. The question for separate machines was what a node pays when its link is the limit and ranks wait for chunks.
Six were used, and one for storage, since the target for [scattered reads](cold-slices.md) is for six, and a slice's round trip cannot be timed on shared cores.

| 6 GB, 4 ranks; each row adds to the last | slowest, seconds | the median node's CPU seconds a GB |
|---|---|---|
| before | 23.2, 20.8 | 3.99, 3.80 |
| **the reader answers a helper of one thread** | 21.4, 20.0 | 3.70, 3.21 |
| raw calls, drops first, and it answers ranks' long reads too | 19.9, 24.1 | 3.53, 3.71 |
| twice the room for reading ahead | 22.2, 20.5 | 3.74, 3.46 |
| 1 MiB unsent in a socket | 20.8, 22.4 | 3.47, 3.52 |

I expected the room to gain, as it [had seemed to](stream-costs.md#what-was-tried). Only the second row was kept. Context switches were no steadier than time: a machine made 0.7 to 1.5 million in a run with any build, its tunnel's included.

A second sitting, of four and storage, asked whether the changes that were kept reach 3 CPU seconds a GB. Plain TCP needed 36.5 s for its 12 GB before the runs, and 32.9 after.

| | slowest, seconds | the median node's CPU seconds a GB | the root's |
|---|---|---|---|
| 9491830 | 33.9, 42.5 | 3.30, 3.60 | 3.30, 3.40 |
| all other changes since | 33.8, 34.1 | 3.24, 3.21 | 3.19, 3.17 |
| and this one | 42.7, 37.6, 34.1, 36.6 | 3.35, 3.32, 3.06, 3.14 | 3.35, 3.06, 3.06, 3.03 |

The first of those four ran on fresh memory. Against the nearer limit they took 1.17, 1.03, 1.04 and 1.11, but the older builds did as well. So here the change saved the root 4%, and no time.

## What is left

In mid-stream, on one of the six, whose cores were a third idle:

| CPU seconds a GB, roughly | | of which |
|---|---|---|
| the cache process | 2.1 | the cipher 0.75, sockets 0.5, scheduling 0.27, the disk 0.12 |
| the helper | 0.7 | the kernel taking and dropping pages 0.6 |
| the front | 0.57 | the kernel's copy 0.2, its own copy and digest 0.14 |

No whole pass was removed. Replying straight from the arena would save under 0.1, since the digest must still read cold memory, and it needs frames pinned across processes. Digesting while copying into the arena would save under 0.05. Neither was built.
