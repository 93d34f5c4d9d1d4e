# Where should a first launch compress?

At the heads of the stripes. An item of software is compressed once, travels and rests so, and the memory takes the same frames.

## Where the time went

One large machine has no links that cost CPU, no dear first touch of memory, and too few cores for eight nodes of four. So only separate machines could say where a node's 120 CPU seconds go.
These are eight of 4 cores with 4 ranks, and one for storage, in one sitting, with one profiled run of each build. They were faster than those of [the last figures](eight-machines.md).
"After" also has [the sweep's new order](sweep-order.md), which moves the times and not the rest.

    tcbench machine --workload stack --size full --ranks 4 --compute --seed 47 --method live

| | adc8a08 | after |
|---|---|---|
| slowest rank; median | 78.2; 77.2 | 78.5; 73.7 |
| storage is done at | 68.6 | 69.4 |
| GB that a node receives; sends | 6.5; 5.9 | 2.8; 2.0 |
| GiB in its page cache and arena; on the scribe's machine | 9.3; 11.0 | 6.4; 8.2 |
| CPU seconds of a node: the cache process | 45 | 25, of which 7 compress |
| the machine's tunnel | 21 | 12 |
| the front | 32 | 35, of which 5 decode and 12 touch fresh pages |
| spinners, which take only idle time | 45 | 43 |
| the ranks | 26 | 25 |
| the cache process of the root; of the scribe | 60; 58 | 49; 45 |

Storage's floor is 64.1 s. Its 5,200 further operations take 2.6 s: a stat for each directory and each run of chunks, and 626 for the ranks' own scripts. It idles for 2 to 2.6 s, in small dips all along.
The rest is the ranks' tail. After the change, seven machines ended between 72.8 and 74.2 s, the root's and the scribe's among them. The eighth was half idle while its ranks searched, so its cores were probably not kept awake.

## Options

| who compresses | verdict |
|---|---|
| the root | It would add 45 to 57 CPU seconds to the busiest machine, to save it about 25. Not built |
| the root, with S2 | Every later launch would carry a third more, or the memory would be compressed a second time. Not built |
| the scribe, with others taking turns for it | That was [the last design](scribe.md). Links and caches gained nothing from it, and it is gone |
| **the node that gets an item from the root (kept)** | That is a stripe's head, so seven or eight share the work, in a job of any size |

The root marks what it tells the scribe of, so nothing is compressed that was not before, and input never is. A head passes an item as it is if a rank waits for it, or if 16 are being compressed.
Those were 2.4% of the bytes, and none. Files of up to 32 KiB stay as they are too: they are 3% of the bytes, and share frames in the memory.

Copies of one item can now differ in form. A compressed one is sealed anew, and each frame has the checksum that the snapshot format gives it. Keepers reserve room by the root's size, which is the larger.

Segments that are mostly software now go to the cache's disk past the page cache, which has that content already. The scribe drops its pages 64 MiB behind what it writes; they had cost it 1.8 GiB and 5 CPU seconds.

## What compression alone gains

These are on eight cores of one machine, in turn, with one rank a node. The first build leaves all compressing to the scribe.

| | scribe | heads |
|---|---|---|
| 4 machines on links of 500 Mbit/s, 4,000 files, seconds | 12.4, 13.4, 12.9 | 12.8, 12.5 |
| the most CPU seconds on one of them | 19.0, 19.5, 18.2 | 15.9, 15.0 |
| a real `import` on 4 nodes, seconds | 13.2, 13.1, 13.1 | 11.6, 14.1 |

With every item compressed, `tcfault run` kept all promises through 78 faults (seeds 71 and 72). So did `tcfault launches`, and `tcbench` with the root or a head killed or paused.

The root's link still carries every byte uncompressed. So where all links are equally slow, it is the limit as before.

## What was not built

[The design](image.md) also had one pack for each step of guessed files. A node's cache process now takes 18 CPU seconds besides compressing, and 8 in a launch from a snapshot.
So packs could save 10 at most, on machines that are 45% idle and wait for storage. Nodes also make different steps, whose items merge in the trees only because each has its own name.

The forms of order remain. The root's record and a roster could be one list, for 35 lines less, but the job's end would then wait for the ledger.

## Wrong guesses

- I expected fewer CPU seconds to shorten the launch. On machines that keep up with storage it is the order of the sweep that does.
- A third of a node's "CPU seconds" are the spinners. The benchmark counts them, though they give way to all else.

## Does it hold in three runs?

Only separate machines could say whether that slow machine recurs. Eight others were slower, and two of them much slower in every run, with either build. These are at 8df6b10, with seeds 47 to 49.

| | adc8a08, seed 47 | now | with the root killed at 30 s |
|---|---|---|---|
| slowest rank | 134.9 | 110.8, 98.8, 101.3 | 105.0 |
| median rank | 92.7 | 87.7, 85.3, 81.3 | 82.3 |
| the root's machine; the scribe's | 93.7; 92.6 | 87.7, 88.0, 81.4; 85.6, 85.3, 83.2 | |
| GiB in use on a node; the scribe's; the root's, with storage's client | 11.2; 12.8; 11.0 | 7.3; 7.6; 8.0 | |

**So the target of 77 s is missed in both sittings**, by 1.5 s and by 22 to 34. Memory is 1.31 times the stack's 5.6 GiB, where it was 2.0. That counts the system and the benchmark too, which were not measured apart.

- The slowest machine's cores were kept awake this time, and its ranks seldom waited. They still made 10,000 misses a second, where others made 22,000. Its host was probably busy.
- Storage ran at 1,700 to 1,900 operations a second with either build, and was done at 75 to 80 s.
- With seed 48 storage idled for 9 s before the sweep began. [That is mended](sweep-order.md#a-large-directory-at-the-start).
- `--reorder` had not ended after about 110 s, when the machines went back. `--shuffle` was not run at this size.
