# What does the finished code do on separate machines?

Most figures in the manual were of 3aa1cbc. Since then the root has gained a queue, deputies and readers, and every node a control tree.

## Does it still hold 9,600 nodes?

**The question for a cluster:** do 9,625 real nodes still start, elect a root, load without error or a second fetch, and survive the root's loss?
One machine holds about 400 nodes before its threads run out, and the simulation has no kernel, sockets or mounts. 125 machines of 4 cores, with 77 nodes each, are the fewest that have run it.
It is asked once early, so that a fault can still be mended, and again of the last code.

**The early answer, at a7cbcbe9: yes.** A first launch took 63.3 s, with its median rank done after 40.1, and 3,031 operations. Nothing was fetched twice, and the root had 53 connections.
The last machine's host took 65% of its time. With the root's machine killed after 10 s it took 51.8 s, with no second fetch and no error on a healthy node.

## What does the whole launch take?

**The question for a cluster:** what do the full stack and 200 GB take with one reader, with several, and with a machine lost at the peak, from live storage and from a snapshot?
One machine cannot hold the input, and has no links to fill. Forty is the fewest that keep 200 GB with room to spare, so three such groups run side by side, on the machines that 9,625 nodes need anyway.
Groups of eight repeat the manual's other figures on the same code, and time it in turn with 57faf446 and 75990da.

**The answers, at b12f33cd,** are in [the manual](../docs/figures.md#the-whole-launch). 126 machines were held for 35 minutes. 9,625 nodes held in all seven launches.

| the stack from a snapshot and 200 GB | target | measured | |
|---|---|---|---|
| 16 readers | 1.25 times storage's cap, about 120 s | 258 s, or 2.7 times | missed |
| one reader | 1.15 times the root's link | 414 s | unknown: that link measured 495 s a quarter of an hour before, and the preload alone then took 322 |

- **Readers gain 140 s** of 461 in a live launch, on the same machines. Their root had the slowest link of the three groups, so a better root gains less.
- **Where the 258 s go.** The preload takes 130, at 1,710 operations a second. The middle machine then needs 28 for the software and 30 for its shards, which come from the replicas' disks over tunnels. So even it is done only after 188.
  The other 70 s are one machine, whose host took 46 to 60% of its cores' time. To reach 120 s, ranks would have to load software during the hold, and shards would have to lie where they are read.
- **A lost machine costs little:** 327 s against 314 and 321, and 251 against 258, on different groups. The root's loss lengthened the preload by 26 s, and cost 115 second fetches.
- Two of three runs with readers and no fault fetched something twice. Their logs were not read. [An earlier run](after-the-hold.md) showed a starved reader as the cause.
- **Against 3aa1cbc, most figures on 8 machines are worse.** A first launch takes 94 s for 79, and a second 37 for 30, since the root checks ancestors: 156,000 operations for 133,000.
  A later launch from a snapshot takes 1.1 times staging, for 0.9, perhaps since pages are no longer reused. Input took 46 and 59 s for 23 and 46, and the launch with 16 GB 73 for 48.
  Those did not run in turn, and these links measured half as fast, with nine groups at work. So the cause of the slower input is not known. In turn, the small launch was no slower than 57faf446.

## On one machine

Each comparison had a fresh virtual machine with 32 cores, on which the two versions took turns. Times are seconds until the slowest rank was done, and every run is shown.
The **wait** is how many seconds the machine's cores, added together, waited for its host during a run. It shows how busy the host was.

### Has the main job become slower since a7cbcbe9?

    tcbench local --workload stack --size full --compute --nodes 4 --ranks 4 --method live,remembered

No. A first launch is about 1% faster, and a second launch is the same.

| | first launch | operations | second launch | operations | wait |
|---|---|---|---|---|---|
| a7cbcbe9 | 92.3, 90.6, 90.7 | 163,100 to 164,100 | 29.9, 29.2, 29.1 | 56,800 to 57,100 | 33, 26, 1 |
| b12f33cd | 88.1, 89.8, 89.6 | 160,400 to 161,900 | 29.6, 29.3, 29.3 | 57,200 | 25, 1, 4 |

[A table below](#software-from-live-storage) has the same job in turn with 57faf446. The waits there were 11, 119 and 42 for b12f33cd, and 12, 7 and 14 for 57faf446.

The manual's [32 ranks](../docs/figures.md#a-node-with-32-cores) and [real import](../docs/figures.md#a-real-import) ran b12f33cd alone, in three rounds on one machine. The waits were 107, 2 and 2 for the former, and 5, 1 and 15 for the latter.
On another machine, they were 4, 2 and 1 for the stack of 8,000 files, and 37, 9 and 2 for the import beside squashfs.

### Where does a snapshot lose to staging?

These are of a7cbcbe9, with the full stack on one node.

| | staging | later launch from a snapshot |
|---|---|---|
| 32 ranks, `--bind` | 13.7, 7.5 | 7.8, 9.1 |
| `--shuffle` | 5.5, 5.2 | 11.1, 10.9 |
| `--late 5s` | 10.3, 10.3 | 12.4, 10.1 |
| `--reorder` | 9.0, 7.7 | 18.7, 17.6 |
| 100 ranks | 14.5, 14.3 | 16.6, 17.7 |

With 400,000 files (6 GB) and 32 bound ranks, in one run of e1cde2ce, staging took 80 s and a first launch from a snapshot 158 s. Two attempts ran out of time before they reached a later launch.

The worst gap is with `--reorder`, and 44198ce4 and 63dc5524 tried to close it. On a very noisy host, 88, 51 and 69 s became 41, 35 and 16. With `--shuffle`, 19.4, 13.3 and 18.9 became 16.0, 10.6 and 13.4.
23bd2806 reverted them for [what they wasted](bugs/gates-out-of-order-earn-too-much.md).

## Earlier versions, as the manual had them

b12f33cd is a draft that was squashed into 311d7dcb. The manual keeps only the current figures, so these comparisons have moved here.

### Software from live storage

| | limit | seconds at b12f33cd | operations | seconds at 57faf446 | operations |
|---|---|---|---|---|---|
| first launch | 64 | 89.8, 89.3, 88.1 | 159,700 to 160,300 | 143.9, 146.8, 145.1 | 278,400 to 285,000 |
| second launch | 22 | 29.6, 29.8, 29.4 | 57,000 to 57,600 | 91.9, 89.8, 91.1 | 178,600 to 182,700 |

### Against earlier versions

    --workload launch-parts --files 4000 --bytes 600MB --input-bytes 4GB --method live --treecache PROGRAM

The versions took turns on the same 8 machines. 75990da is the first that did the whole job.

| | b12f33cd | 57faf446 | 75990da |
|---|---|---|---|
| first launch: 4,000 files (600 MB), then 4 GB in shards | 18.5, 19.6, 19.5 | 32.8, 23.4, 19.6 | 173, 176, 123 |

### The largest runs

These are of earlier commits, with one reader, and each is one run.

| job | commit | slowest rank | limit |
|---|---|---|---|
| the stack from live storage and 200 GB, on 499 machines | 5fe1d65d | 546 | the root node's link: 221 |
| the stack from a snapshot and 200 GB, on 125 machines | 3aa1cbc | 365 | the root node's link: 277 |
| the same with 8,000 ranks | 3aa1cbc | 490 | the same |
| the scaled-down stack on 20,000 nodes, 160 to a machine | 3aa1cbc | 101, with no error | |

![The launch of 500 ranks with 200 GB, over time](final-figures.svg)
