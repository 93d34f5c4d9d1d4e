# How does a stack get into the kernel before ranks ask?

On sixteen machines of 4 cores the full stack took 120 s from a snapshot, while a bare FUSE server ran the same ranks in 11 to 18. The front replayed an order by credits and probes, repeated misses
by other credits and probes, and had a helper read each file. The root swept directories, but only as far as the keepers.

The machines are virtual, differ by a factor of two or more, and were slower in this sitting than in the design's. Figures are single runs unless several are given, and only those in one table compare.
Part of the old 120 s was the benchmark: one pair of machines can carry as little as 40 MB/s, and the snapshot came to the root over one such pair.

## What was built

One node records a trace: each name that ranks found, the ranges that they read, and the misses between. The next launch cuts it into steps. A step finds 128 names at once, fetches their ranges,
[stores them](stores.md), and has the warmer look the names up. Guesses in directories, imports and libraries take the same steps, with the names left to ranks, so their use stays visible and needs no probes.

A step's first file is left out of the naming. So it is a gate with no trick: the first rank to come must ask, and the others queue behind it in the kernel. Each gate earns two steps among the next 32.
Ranks in another order earn steps all over the trace, and ranks that stop earn nothing.

| full stack from a snapshot, misses known, 16 machines | slowest | median | most CPU seconds on a node, without ranks |
|---|---|---|---|
| steps | 46.9, 41.9, 42.0 | 34.6, 34.5, 34.0 | 83.5 |
| and the warmer's lanes on one core with the reader | 39.3 | 32.3 | 70.2 |
| and four cores filling, not three | 39.5 | 33.2 | 69.0 |
| and twice the budget, with more processors for the runtime | 38.4 | 31.3 | 67.1 |
| unpacked | 32.0 | 26.0 | 49.7 |

The second row is kept. The two after it lie within the noise.

A second launch by the prefix must also wait for each file's proof. With 8 steps at a time its slowest ranks took 46.6, 52.7 and 49.5 s, and with 20, 44.9. A pipe three times as wide gave 47.3 alone, and 49.8 and 45.3 with 20 steps.

## A gate hid the rank from the root

On a large node that second launch became slower than 4be865c's. The timeline showed ranks stuck for over a second at one step while thirty later ones were ready. That step held a large directory, whose names
FUSE proves one at a time. The root saw no rank waiting, so it kept storage's queue deep, and each proof took its turn there. A rank that waits at a gate now asks for the step's names with its own urgency.

| 10,000 files on 32 cores; storage needs 5.6 s | 16 ranks | 100 ranks |
|---|---|---|
| 4be865c, in another sitting | 5.95 | 6.66 |
| 20 steps at a time | 6.59, 6.92 | 8.60, with 8 steps in that other sitting |
| and gates hurry | 6.08, 6.06 | 7.06, 6.97 |
| and the lanes are not bound to a core | 6.01, 6.01 | 7.16, 7.17 |
| **gates hurry, with 8 steps at a time (kept)** | 5.89, 5.92 | 6.73, 6.83 |

## What is left

Every machine is then bound by its cores. One machine's profile, in CPU seconds of 108:

| | |
|---|---|
| the ranks, which check 24 GB and walk 1.8 million paths | 30 |
| the first touch of fresh pages, which a virtual machine pays to its host | 12 |
| the rest of storing pages | 6 |
| decoding zstd | 7.5 |
| 440,000 lookups: the warmer, and the reader | 11 and 7 |
| the cache process; the machine's tunnels and kernel workers | 11; 12 |
| the rest of the front; unmounting | 7; 2 |

One machine alone, with a quarter of the stack, takes 4.0 to 6.2 s, which is 16 to 25 for all of it. The yardstick took 11 to 13 there on used memory, and 16 to 18 on fresh. So sixteen machines add the transfer's
23 CPU seconds, and then wait for the slowest of them. Lookups by a directory's descriptor would save about 3 s of path walks, and were not built.

## The sweep moved to the nodes

With no trace, a directory that is not on the node costs about two trips of 20 to 40 ms, and the stack has 2,500. A sweep that ends at the keepers saves only storage's part of that. Each node now sweeps for itself,
into its page cache, and `root/sweep.go` and its kind of item are gone. Input may be dealt out among nodes, so there a sweep stays within the budget of 64 MiB or so.

A first launch still misses its target. In one timeline storage was done at 88 s, with the ranks at 40%: while it is saturated they get about 10 directories a second. The rest of their
[misses](unknown-misses.md) then took longer than storage had left. Nothing but the order of directories would help, and a first launch does not know it.

## What went wrong

- **The first sweep went breadth first**, and a snapshot is laid out depth first. I changed it on reading, and did not time it alone.
- **Python's follower took half a core.** Files that the helper used to look up were now looked up by ranks, and each `.py` was searched for imports. Only a name that nothing saw coming is followed now.
- **A second `import` took 10,872 operations, for 5,600.** Ranks still list the directories of a trace, while their use of files is unseen. That passed for roaming, and all of the environment was listed.
- **Gates asked again**, and each asking counted as a file that was looked up and not read. So large files stopped being loaded.
- **A script's later imports were never fetched early**, in this build or the last. The launcher looks at the script before Python starts, and the follower dropped it for lack of an interpreter. Storage idled for 5 s of a first `import`.
- I expected the directory rules to shrink by 400 lines. They have 536, against 534 with the root's sweep: huge directories, input that outgrows the caches and the hand-over between long files each kept a rule, and a test that needs it.
