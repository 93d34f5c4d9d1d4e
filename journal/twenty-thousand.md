# What grows on the way to 20,000 nodes?

Nothing had run above about 30 nodes since [the last look](costs-that-grow.md). Real runs here are of
`--workload stack --ranks 1 --files 400 --bytes 10MB --cache-size 64MiB --chdir --compute` on 4 cores, one each unless several are given.
The cores belong to a busy machine, and equal runs differ by up to a fifth.

## One machine

| seconds: the slowest rank; the last node ready | f5588d3 | fc9bc01 |
|---|---|---|
| 77 nodes, a first launch | 12.5; 3.0 | 9.8; 3.2 |
| 77 nodes, from a snapshot | 9.3; 3.0 | 7.1; 3.2 |
| 160 nodes, a first launch | 28.5; 8.2 | 23.6; **19.9** |
| anonymous memory of an idle watchdog process | 1.9 MB | **5.5 MB** |

A node has five processes and its rank, with 42 threads in all. So 1,000 nodes do not fit 32,768 process IDs. The most that ran was 400, which is 2,400 processes:
from a snapshot they had no error, made 223 operations, and left the root with 51 links.

| cause | how it showed | change | gain alone |
|---|---|---|---|
| The pattern for a job's ID repeated the class of all letters 99 times, and every process compiled it. | `GODEBUG=inittrace=1`; 5% of all CPU samples | the length is checked apart | 4 ms and 3 MB a process. 160 nodes from a snapshot hold 6.5 and 6.3 GB, against 9.0 |
| The first nodes' ranks starved the supervisor, which had the other nodes still to start. | the last of 160 was ready as the median rank ended | `node` announces nodes together, while they become ready within a second of each other | the last of 77 is ready in 1.6 to 2.1 s, against 3.2 to 4.7, in six runs each. The first is ready later, and **the slowest rank gains nothing** |
| Four processes of each node decoded every address. | one machine's nodes, alone in a job of 9,625 | they get runs of ports | about 1 ms and 0.3 MB a process. Nothing with one node a machine |
| A node whose first two parents were late dialled all its stand-ins. A machine's nodes all have the same ones. | the simulation, once it had machines | it leaves other machines alone while its own has a parent left | the most links on a node: 89 against 606 at 9,625 nodes. Nothing with one node a machine |

The simulation starts each node at a time of its own, which is harsher than a supervisor is. On real machines no node of 9,625 ended with over 132 links even before that change, and none of 20,000 with over 364.

## The simulation, at 3aa1cbc

`go test ./internal/peer/sim -v -run NothingGrows -whole -timeout 0` repeats this, with the same figures each time. Nodes start over 3 s, and each reads 64 files, eight ahead, with 0.1 s of work on each.
A fault strikes a whole machine at 3.1 s. **All 24 runs made 198 operations, with no error and no second fetch.** Each cell has 77, 77 and 160 nodes to a machine, and in brackets one.

| | 231 nodes | 9,625 | 20,000 |
|---|---|---|---|
| no fault: seconds until all are done | 9.49 (9.49) | 9.59 (9.59) | 9.59 (9.57) |
| the slowest call; the same with the root killed, or a tree's head paused | 0.15 (0.15) | 0.53 (0.57) | 0.56 (0.61) |
| the slowest call with the root cut off | 1.64 (1.21) | 1.21 (1.21) | 2.29 (1.93) |
| no fault: the root's links | 85 (55) | 84 (113) | 111 (113) |
| the messages that it sent and received | 5,834 (5,839) | 9,654 (9,739) | 12,822 (14,117) |
| the job's messages, for each node | 317 (389) | 379 (394) | 388 (405) |
| the most links of a node within reach, in any run | 141 (92) | 119 (126) | 129 (132) |

There is one seed, and no CPU, so nothing starves here as it does on a crowded machine. Reading ahead hides up to 0.8 s of a fault.

## 125 machines, at fc9bc01

| seconds | 231 nodes | 9,625 nodes |
|---|---|---|
| a first launch, on new machines: slowest rank; median; last ready | 22.8; 22.2; 8.3 | 39.5; 31.1; 23.3 |
| from a snapshot | 11.8; 8.9; 5.9 | 29.9; 12.6; 11.4 |

**The last machines are slow in themselves, and not by their place in the trees.**

- The same few came last with 77 nodes each and with one, whose trees load them differently. Machines' times correlate by 0.44 to 0.62 between four runs, and by -0.33 to 0.15 with the bytes that they sent.
- From a snapshot, the last machine's ranks waited 2.3 s of their 29.9 for items, and a median machine's about 2.
- What is not treecache, which is mostly the ranks' equal work, took 17 CPU seconds on the first machine and 40 on the last. It correlates with a machine's time by 0.95.
- With all 125 busy, that work cost the median machine 1.2 to 1.35 times what it did with three busy. So the fair control is many small jobs at once, on the same machines.

Two costs are treecache's, and remain. Three machines have two trees and 125 have eight, so a node makes or accepts 21 handshakes and not 10.
And in a first launch a cold fetch crosses more crowded machines, for the item and for the ledger's round: the mean rank waited 9.1 s for items, against 2.9.

## The benchmark's faults came late

With 9,625 nodes the pause landed at 19 s, when the median rank was done at 24. I blamed the status of every node, by which the victim is chosen, and had it use the job's summary.
With 96 nodes that alone gained nothing: faults due at 4 s landed at 4.9 to 14.1. The benchmark shares its cores with the ranks, and took seconds to read every process.
It now reads only those that are new since its last sample, and they land at 4.6 to 5.2. The summary stays, since the whole status is several megabytes at 9,625 nodes; its gain there was not measured.

In those six runs, on four network namespaces, the slowest healthy call took 1.4, 1.5 and 2.4 s with the root's machine killed, and 0.5 to 0.7 s with an interior one paused.
**Two of nine earlier runs that killed the root's machine had a call of 4.4 s**, with 24 and 36 nodes to a core. Their new roots ended with 105 and 194 links, and I suspect those handshakes. That was not looked into.

## What did not pay

| trial, with 77 nodes unless it says otherwise | without | with | verdict |
|---|---|---|---|
| two of Go's processors for the mount process, since handing over the one takes a tenth of all samples; from a snapshot | 6.5, 7.2, 6.9 | 7.9, 7.6, 9.7 | slower |
| 5 ms of timer slack, and not 1; a first launch | 10.4, 12.3, 12.0 | 10.3, 9.6 | too few runs, and from a snapshot 8.1 and 6.5. It would delay every timer of a crowded test |
| the benchmark gives the supervisor a session of its own; 160 nodes, the last ready | 13.0, 10.0, 12.1 | 5.0, 5.7, 8.2 | it showed the cause, but would mend only the measure |
