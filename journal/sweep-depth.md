# The tail of a live launch

Shallow guesses shortened it on one machine and lengthened it on real ones. They are in 59dc0a8, and 6e1fecf removed them.

Full live `stack` took 1.3 times storage's floor, though storage was never idle and was done at 69 s. [Twice before](prefetch.md#the-tail-of-stack-again) I had
made the sweep shallower, and seen only noise. This time a rank logged where its time went, for each 2,000 files. Unless it says
otherwise, a figure here is one run of 6 nodes on 24 cores, with other work on the machine.

## Why there is a tail

A rank has about 32 s of work of its own: 20 of misses, and most of the rest in large files. It takes directories in an order that nobody
knows. Whatever the sweep has fetched and the rank has not reached is work that remains when storage has none. When storage finished, the rank was at
file 30,000, and needed 8 s more.

So storage should work on the directory that the rank is in, for as long as it can. Two things took it away from that:

- The rest of a directory was fetched 16 at a time. It all came at once, and then the sweep had storage to itself while the rank worked through it.
- About seven of the sweep's fetches were under way whenever the rank came to a new directory.

I had only ever varied the second. Depths are in fetches, and "pace" is [the depth that just keeps storage busy](../docs/prefetch.md#the-root-node).

| guesses | sweep | 10,000 files, floor 17.4 s | the same, 1.5 ms from storage | 40,000 files |
|---|---|---|---|---|
| 16 | pace + 4 | 19.71, 18.19 | 19.52, 19.81, 20.42 | 78.76 |
| 16 | pace | 18.55 | | 79.09 |
| 4 | 1 | | | 76.20 |
| 2 | 1 | 18.10 | | 74.68 |
| pace | half of it | 17.64 | 20.22 | |
| two thirds of pace | half of it | 17.64 | 19.44, 19.19, 19.26 | 74.75 |
| pace | three quarters | 17.62 | 19.32, 19.08, 20.66 | 75.82 |

For the middle column, the stand-in's client slept before each call. At full size the last row then took 79.98 s, and the first 78.43.
That made no sense: the pace ran up to 28 while no stat queued.

## Calls that kept the root's processors

A dump of goroutines showed three in system calls, and some twenty that had been granted their fetch and were waiting to run. A goroutine keeps
its processor through a system call until the runtime's monitor has seen it there twice. The monitor looks every 10 ms once it has had nothing to do. A call of 2 ms is then never
seen twice, so it goes on having nothing to do. With four processors the root made four calls at a time, and its links and its ledger waited too.

Over loopback a call is too short for that to show, which is why 8 processors had once gained nothing.

| the root's processors | 10,000 files, 1.5 ms from storage | the root's anonymous MiB |
|---|---|---|
| 4 | 20.04 | 79 |
| 12 | 18.36 | 94 |
| 16 (kept) | 18.23, 18.38 | 92, 98 |
| 36, one for every call | 18.46 | 107 |

These have guesses at the pace and the sweep at two thirds of it, which is what 59dc0a8 has. Telling the runtime that a call will block would cost no memory. But that is a
private function, and would need our own wrapper for each system call. The memory was won back [elsewhere](memory.md).

| 8 nodes on a quiet machine, in turn | seconds |
|---|---|
| before | 99.96, 86.77, 83.81 |
| both changes (ffbfbb3) | 79.04, 80.41, 79.90 |
| the same, later and not in turn (8a65e2a) | 80.80, 78.84, 84.02 |

That machine's misses are slower than the first one's, so its tail is longer.

## Why the depths went back

I had checked the depths against a fixed delay to storage, and took that for a network. Real machines disagreed. These are 16 of four cores, with builds in turn.

| full `stack`, seconds | first sitting | second, on much slower machines |
|---|---|---|
| before (57a45e1) | 93.31, 91.38, 94.17 | 147.52, 145.15 |
| more processors, and shallow | 96.69, 95.07, 99.04 | over 150, 189.68, 165.93 |
| more processors, and deep (kept) | | 142.86, 136.26 |

The first sitting's shallow build also [dropped streamed chunks from memory](fresh-memory.md). My guess at the cause is that a fetch's turn includes its grant and its
caching, which on busy machines take longer than storage does, and that the pace times only storage. I did not confirm it. Counting only calls that are at storage is the thing to try next.

## What else was tried or weighed

| idea | result |
|---|---|
| the warmer reads large live files too | 77.71 s against 79.05, which is within the noise. It would also need a new bound on [waste](waste.md). |
| read a directory's names before the stat that proves its entry, to save 2,500 operations | Not built. That first stat also makes an NFS client drop a listing that it cached earlier, and equal change times are only odds. |

## A third race, with many ranks

The variants are in 314fc32, and e8961a1 removed them. On four machines of four cores the full `stack` took 111 s. Storage served about 1,900 operations a second until 73 s, none of them
wasted, and ranks had then used under half of the files. So the root was not idle, and the question was again whether it can shorten the tail.

| seconds | one node of 32 cores, 16 ranks, 9,000 files; floor 15.1 | 16 machines, 4 ranks, 8,000 files; floor 13.5 |
|---|---|---|
| **as it is** | 20.4 to 21.9, median 20.6 | 28.7, 28.0, 27.0 |
| the sweep at half of the pace | 19.8 to 20.8, median 20.3 | 27.6, 28.2, 26.1 |
| that, and the root fetches a directory when a rank first waits in it | 19.6 to 20.3, median 20.1 | 27.5, 26.8, 25.9 |
| the sweep and all guesses at half of the pace | | 30.6, 29.9, 31.9 |

The left column is six runs each, and all were in turn. The best gains 2 to 4% for 40 lines, and would have put the sweep below [named input](input-while-loading.md).

A trace of each fetch showed why so little moves. Ranks take a directory's files in an order that is not the listing's, so they wait until most of it has come, and
do their own work afterwards, while the sweep has storage. If that work takes a share k of storage's time, the sweep runs out with about exp(-1/k) of the tree
unvisited. With 16 ranks I estimate k at 0.8, which gives a tail of 23% of the floor. For 15%, ranks' misses would have to cost a fifth less, and no order of fetches does that.

In a profile of the root's cache process in a first launch, the fetch took 24% of the time, and compressing and writing the memory 50%.

## The first file of each directory

With 16 ranks, a first launch of 10,000 tiny files had about 40% of its tree unvisited when storage finished, to judge by its tail. The formula above gives 9% for the ranks' own work. So the sweep was also getting storage while ranks waited.

A node asked for the rest of a directory when its first file had arrived. That file is three operations in a row, each behind the sweep's, and so the sweep had nearly all of storage for that long in every
directory. The node now asks when the first lookup comes. This is the third race's last row, without the root's help and with the sweep as deep as it was.

| one node on 6 cores of a busy machine, in turn, seconds | storage's floor | after the first file | **with it (kept)** |
|---|---|---|---|
| 16 ranks, 10,000 files, 100 MB | 16.0 | 18.31, 18.75, 18.69 | 17.86, 18.10, 17.50 |
| 4 ranks, 6,000 files, 300 MB | 9.7 | 10.66, 10.50, 10.55 | 10.20, 10.48, 10.72 |

At first the new directory did not count as begun, so the rule held for one directory longer, and `mixed` took 2,024 operations for 1,824. Input still waits for its first file, whose size says whether a guess would fit.

With this and [polling](miss-floor.md), the full `stack` took 79.8 s on 4 cores with 4 ranks, against 85.1 just after it at dab1b6b. That is 1.2 times the floor. In a quieter sitting, polling alone had given 75.7 s.
Storage does not idle before it has finished, and the root's largest cost is compressing the memory, at 40% of its CPU time.
