# Does the whole launch hold on 125 machines?

Nothing built since [the last large runs](proof.md) has run on more than 16 machines, and the full stack has never run on 125.
One machine has neither the memory for 125 stacks nor the processes for 9,600 nodes, and the simulation has no CPU costs or uneven hosts.

So 125 machines, and one for storage, are asked twice. The first time, with one run of each row, is to find what breaks while it can still be mended.
The second time measures the frozen commit.

Between the two, two fixes need a smaller check, since one machine showed neither fault as the machines did.
Do three machines with 160 nodes each still kill starved processes? And do sixteen still have calls of over 10 s with 200 GB?

Beside the second run, seven groups of eight machines repeat the manual's other figures on that commit, and time it in turn with the rivals and with older builds. Two more read storage directly.

## What the first run found, at fc9bc01

| run | result | what followed |
|---|---|---|
| 20,000 nodes | **137 errors with no fault**: 6,200 processes were killed as hung | [the starved supervisor](starved-supervisor.md) |
| 9,625 nodes | 39.5 s, and the last was ready after 23.3 | [what grows](twenty-thousand.md) |
| the stack and 200 GB | 294 s; the network carried 7.5 times the input | [the traced launch](traced-launch.md) |

In the smaller check, 480 nodes had no kill and no error. On sixteen machines the slowest call took 2.3 s. That launch took 412 s, for 295 before, on other processors and with no limit measured, so it says nothing of speed.

## Against the targets, at 3aa1cbc

[The figures](../docs/figures.md) have each run.

| | target | measured | cause of a miss |
|---|---|---|---|
| 9,625 nodes against 231 | 1.2 | **1.67** in a first launch and **1.64** from a snapshot, against the median small job; 1.05 and 0.93 against the worst | From a snapshot, the slowest of 125 machines sets the time: the median rank's ratio is 1.12. A first launch really grows, by 1.6 for the median rank too. Its median node waited 8 to 17 s for items, for 1.7 from a snapshot, since each cold fetch crosses more crowded machines |
| all of them ready | 1.2 | **2.1** against the median small job, and 0.9 to 1.0 against the worst | The slowest machine, which starts 385 processes on 4 cores |
| the full stack from a snapshot, 125 machines against 8 | 1.25 | 1.17 for a later launch, and **1.7** in its worst run; **2.7** for a first launch | One machine in both. In the first launch it had nearly all its bytes after 30 s, and was two thirds idle until 90. I suspect slow wake-ups on its host, and did not prove that. Without it the ratios are 1.12 and 1.20 |
| the stack and 200 GB, 4 ranks a machine | 1.2 | **1.32**, in one run | The root's machine sent about 600 MB/s with three cores busy, where plain TCP gave 715. It sent under 400 in the two half minutes in which it also warmed and loaded the stack |
| the same with 64 ranks | none | 1.77 | The input was held for 310 s, which is 1.12 times the limit. Only then did 16 ranks to a core load the stack, for 165 s |
| the root's machine killed; an interior one paused | no error; no call over 3 s | no error; **5.9** and 2.98 s | Nine nodes on two machines passed 3 s, and the median node's slowest call took 1.9. A run with no fault had a call of 4.1 s, so crowding alone can do that |
| 20,000 nodes | no error; operations level | no error; 2,848 operations, for about 1,580 at 231 | The root's machine made 1,324, as it does at 9,625. Most of the rest is the watch for outages, which makes ten a second. With 40 nodes to a core, a call took 19 s |

**The 1.32 is no gain over the earlier 1.8.** The launch took 365 s, where other machines took 294 before the changes. This root's link was slower, and had measured 905 MB/s half an hour before, which gives 1.67.
The network carried 5.6 times the input, for 7.5. No fault was injected with 200 GB, for want of machine time.

The aim of half of staging's time is missed as before, at 0.88. The causes are in [the profile](stack-profile.md) and [the later launch](later-launch.md).

## The runs before the last fix

The code was first frozen at b209710. A test then showed [an old bug in eviction](streams.md), and its fix touches every full cache. So the batch was stopped before its 200 GB, and run again.
The two commits differ in nothing else, so these medians mostly show how far equal runs differ.

| seconds | b209710 | 3aa1cbc |
|---|---|---|
| 8 machines, not the same ones: first launch; second | 77.2; 29.4 | 78.6; 30.1 |
| a snapshot's first launch; a later one; staging | 28.6; 20.4; 23.1 | 33.8; 22.5; 25.6 |
| shards; input that all read, with its ratio | 22.3; 62.5 (1.6) | 23.1; 45.9 (1.08) |
| the same 125 machines: a snapshot's first launch | 36.7, 61.5, 72.7 | 90.4 |
| a later one | 37.1, 35.2, 36.4 | 37.8, 25.9, 26.4 |
| staging | 43.8, 39.1, 36.9 | 28.5 |
| 9,625 nodes: first launch; snapshot | 30.9; 21.3 | 37.3; 21.1 |
| 20,000 nodes: first launch; snapshot | 98.0; 73.9 | 100.8; not run |
| the slowest call with the root's machine killed | 2.9, 1.8 | 5.9 |
| with an interior one paused | 2.1, 1.7 | 3.0 |

So **the one ratio that met its target, 125 machines against 8, was 1.8 in the earlier runs**, and staging's was 1.7. The fault that missed its target had met it twice.
The yardstick's slowest machine took 10.1, 10.5 and 9.4 s there with misses known, which allows a later launch 14.6.

## In turn with fc9bc01

| seconds | fc9bc01 | since |
|---|---|---|
| 8 machines, the stack and 40 GB; b209710 ran first, on new machines | 80.7, 82.6, 84.7 | 93.9, 88.1, 80.8 |
| **8 nodes on one machine of 32 cores, at 3aa1cbc** | | |
| 4,000 files: first launch | 9.5, 8.2, 8.3 | 8.3, 8.0, 8.1 |
| second launch | 3.2, 3.1, 3.1 | 3.1, 3.0, 3.1 |
| a snapshot's first launch | 3.7, 3.6, 3.6 | 3.6, 3.7, 3.6 |
| a later one | 2.0, 1.6, 2.1 | 2.0, 1.6, 2.2 |
| 1 GB: `input` | 1.90, 1.77, 1.86 | 1.83, 1.83, 1.81 |
| `parts` | 1.10, 1.10, 1.11 | 1.12, 1.08, 1.09 |
| `random` | 2.95, 2.78, 2.67 | 2.80, 2.93, 2.68 |
| `mmap` | 0.97, 0.96, 0.98 | 0.96, 0.94, 0.84 |
