# Filling the page cache before ranks ask

With a recorded order, a saved snapshot's data was on the node before any rank needed it, and `import` still took
6.7 s against 4.4 s warm. So the network was not the cause. A trace of the image's reads showed 5,700 of them, one
after another: 2,050 compiled modules, 2,570 page faults in libraries and 910 blocks of metadata. Each took about
350 µs, of which decoding was a third. The rest was waking threads and fresh memory.

Unless it says otherwise, a figure here is from a 32-core virtual machine that ran nothing else.

## Software

The warming process already read whole directories. It now also runs the root's import follower against the mount,
and reads what the loader will touch of each library. The front tells it of every compiled module and ELF header
that is read, its own reads included, so one rule gives the recursion.

The trace chose the rule for libraries. Of their first and writable segments 60% or more is read, and nearly all of
any segment of a few MiB. Of large code segments it is 14%, but 43% of each MiB that is touched at all.

| `import` from a snapshot, seconds | 1 node | 16 nodes | 16 machines of 4 cores |
|---|---|---|---|
| before | 5.87 | 10.44 | |
| imports and libraries followed (d27a44a) | 4.47 | 7.86, 7.29 | |
| also the command's own imports | 4.11, 4.48 | 7.14, 7.01 | |
| also the MiB around each page fault (kept) | 4.25, 4.43 | 7.40, 7.02 | 6.62, 6.61, 6.24, 6.16 |
| also all machine code fetched at load (cdf7222) | 4.03, 3.90 | 9.08, 6.76 | 7.35, 8.14, 8.30, 6.07 |
| the kept rule, with no read-ahead in the snapshot's file | | | 7.55, 7.53, 7.40, 6.62 |
| warm local disk | 2.88 to 2.96 | 3.92 to 4.12 | 3.3 |

Warming around page faults cuts the faults that wait from 920 to 250. In the table it shows only beside the code
fetch, where leaving it out cost 0.8 s on one node. It was kept on that evidence, which is thin.

Fetching all code won on one node and lost on real machines, where 44 MiB more on every link costs more than the
waits that it saves. Commit 61ca3ec removed it.

What is left on 16 nodes is CPU: 70 s for treecache beside 62 s for the ranks, most of it in the first 3 s. A node
moves 270 MiB to decode 330, since a range of 1 MiB holds sources and tests beside the modules. A recorded order
halves that.

On live storage the same warming gains 0.5 s on one node (7.14 against 7.67), and costs up to a second when 16 nodes
share the cores (11.5 to 12.8 against 10.1 to 10.9). Real nodes have cores of their own, so it stays on.

A later trace of Python's own waits put nearly all of them in the first 1.5 s, in page faults on libraries, while the cores were full. I expected that holding back the modules would let the libraries
through. On 12 nodes and 24 cores it took 4.25 to 5.23 s as it was, 4.26 to 5.39 with modules 0.6 s late, and 4.20 to 4.73 with 2 ms between them. More processors for the front or
the warmer changed nothing either. Of the 269 MiB that a node fetches, 116 are frames that it decodes, and the 1 MiB ranges that hold those come to 216.

## Whole trees

The sweep of an image had never worked. It learnt of subdirectories when the kernel listed a directory, and an image
answers that from its own layout. A timeline showed it: the warmer was as busy in the last second as in the third.

| full `stack` from a snapshot, seconds | 1 node | 8 nodes |
|---|---|---|
| before | 12.1 | 18.2 to 20.1, and 32.5 with cold memory |
| the front walks the tree itself, in stored order; reads of 1 MiB and not `sendfile` | 8.97 | 17.30, 17.23 |
| long reads decoded in place, with no hand-over to other cores; 2, 4 or 8 readers | | 16.05, 25.38, 15.39 |
| a node's processes kept to its share of the cores | 10.20, 8.76 | 14.21, 34.00, 14.82 |
| the reader of requests relieved before each long read (kept) | 8.50, 8.28 | 15.03, 17.34 |

The 25 and 34 s runs were each the first large one after a pause. This machine gives freed memory back to its host,
and touching it again costs 2 to 2.6 s a GB against 0.05. Eight nodes touch 63 GB.

Eight nodes use 300 CPU seconds even with warm memory, which is 9.4 s of all 32 cores. The rank alone needs 6.5 s,
since 400,000 misses leave as many entries in the kernel's table of names, which tmpfs does not. So 10 s is out of
reach here, and staging, which makes one copy of each byte where this path makes five, stays ahead.

`sendfile` to the null device copied nothing, but asked for 128 KiB at a time: 85,000 requests against 54,000.
The sweep in stored order did not make streaming the snapshot's file unnecessary. Without it the node waited 1,377
times and not 600.

Nodes no longer sweep live storage. Leads of 0, 1, 2 and 8 directories made no difference beside the root's sweep,
and the reads counted as use, which [filled the keepers](waste.md).

## Misses through FUSE

An ordinary user has no image, and 400,000 misses take most of the 25 s that one node then needs. I expected
nearly all of a miss to be the waking of an idle core, and tried to avoid that. On a busy machine:

| rank and front | µs a miss |
|---|---|
| as they are | 38, 30 |
| an idle-class process keeps the rank's core awake | 41 |
| both pinned to one core | 43 |
| the same, with the front in the idle class | 37 |

None gained anything, so none was built. That was the busy machine speaking: [on a quiet one](same-core.md) the last is five times as fast, and unsafe.
