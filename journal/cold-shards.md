# Why did the network carry shards 3.3 times?

## The profile

A new chunk went from the root to its stripe's head, and from there to its reader and its two keepers. Among eight nodes some of those four are the same, which leaves 3.06 crossings. The simulation gave 3.04, and on 30 nodes 4.77.
Headers and the chunks where shards meet make up the rest.

On links of 1 Gbit/s that cost no time: 1.5 GB took 13.3 s where `floor` gives 11.0. The root must also send its own ranks' share for a second copy, so 12.6 s, or 1.14 times that floor, is the least.
The extra crossings count where cores are the limit.

## Options

| option | crossings on 8 nodes | verdict |
|---|---|---|
| straight to the keepers, and the reader asks them | 2.4, reckoned | Three nodes still receive it |
| straight to the reader, which keeps the first copy | 1.75, reckoned | Second copies give way first, which would leave one that nobody can find by hash |
| **straight to the first keeper, and the reader keeps the second copy** | 1.99, simulated | Requests still climb the tree, so a chunk that many want is noticed |

A head names a chunk's reader to the root while few chunks are asked for twice. The root remembers that reader, and asks it if the keepers have lost the chunk. It passes over itself as first keeper while the job has room.
This applies to jobs of up to 64 nodes, since a keeper must watch each node that has its second copies. Larger jobs are mostly held, and their input [goes straight already](direct-hold.md).

## Results

`tcbench netns --compute --workload parts`, with 8 machines of 4 ranks on four cores in all, 3 GB and links of 5 Gbit/s. Cores are the limit, so these say nothing of the ratio to a link.

| | before: seconds | times the input | after: seconds | times the input |
|---|---|---|---|---|
| no fault | 14.3 | 3.09 | 12.4 | 2.11 |
| a head killed at 5 s | 13.2 | 3.09 | 11.8 | 2.20 |
| a head paused | 11.8 | 3.10 | 10.3 | 2.13 |
| the root killed; in the later run its own ranks were done, which `tcbench` rejects | 11.7 | 3.18 | 10.2 | 2.30 |
| shards of 6 MB, on an earlier form | 13.8, 13.0 | 3.16 | 11.6, 11.0 | 2.29 |

The median machine's CPU fell from 1.54 to 1.25 s a GB. The root's stayed at 2.8, and on real machines that may be the limit. Input that every rank reads took 15.3 s before and 15.6 on the first form, with the same traffic.

**A crawling keeper costs more than it did.** In the simulation one of eight links falls to 1 MB/s midway, in a job of 8.4 s. Over five such moments the trees took 9.3 to 11.1 s.

| when a shard leaves a slow keeper | seconds |
|---|---|
| **at the usual backlog, and any reader is referred after 2 s** | 12.8 to 14.3 |
| at twice the backlog | 12.5 to 16.3 |
| only a rank's own wait counts towards the 2 s | 14.2 to 25.3 |
| both of those, at one moment | 44.2, with a call of 10.5 |

## What failed

- With the root as first keeper, a referred reader asked the root, whose link then carried an eighth twice: 15.1 s against 13.9 at 1 Gbit/s.
- Offering copies out of the keepers' order had `TestWhatFitsIsFetchedOnce` fetch two chunks twice. A keeper whose turn has passed now gets no later copy.
- At 1 Gbit/s it stayed slower, 14.2 to 15.2 s against 13.9 with shards of 3 MB, and level with shards of 23 MB. The root sent 6 to 12% more than the input, probably the chunks that two nodes share.
  I blamed early referrals and then busy keepers, and more patience with either changed little. So shards follow the trees until keepers confirm 256 MiB in a second or two.
