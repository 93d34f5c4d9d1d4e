# The first design's figures on one machine

These runs are of the code up to edae2e4. [Today's figures](../docs/figures.md) are in the manual.

All nodes, ranks and the storage stand-in share one virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GB.
Storage serves 2,000 operations a second. A time is the seconds until the slowest rank is done, from a cold
start, with every answer checked. [The benchmark](../docs/benchmark.md) explains the methods.

![Launch times by method](first-figures-one-machine.svg)

`scripts/plot-launches` (at edae2e4) drew this from [first-figures-one-machine.csv](first-figures-one-machine.csv). Bars are medians.

Figures are of commit 8a65e2a unless one is named, and ratios are of medians. "Before" is 57a45e1, run in turn with it.
That commit had [shallower guesses](sweep-depth.md), since removed, which bear on live launches of whole directories.
[The baseline](baseline.md) is the first version that did the whole job. "Ordinary user" is the same
command under `scripts/as-user`, where a snapshot is served by FUSE and not [as an image](kernel-lookups.md).

The machine gives freed memory back to its host, and touching it again is up to fifty times slower. So the first large run of a
sitting is often the worst.

## `import`

    tcbench local --workload import --python ENV --nodes 1,16 --method live,order,snapshot,snapshot-order,stage,warm,direct

One node alone on storage takes 7.19, 7.78 and 8.37 s, for 9,800 operations. Rows marked † are of commit 4b6051b,
in a sitting where it took 6.89 and the warm copy 4.08. The column for one node is of d8ce346.

| | 1 node | 16 nodes | before, 16 | operations | target, on 16 |
|---|---|---|---|---|---|
| live | 8.64, 8.67, 9.21 | 11.05, 11.17, 11.46 | 10.95, 10.98, 11.40 | 14,850 | 1.25x direct; missed: 1.4x (1.1x on one) |
| recorded order | | 10.12, 10.56, 10.75 | | 14,710 | under direct; missed: 1.4x |
| snapshot, root | 3.87, 4.31, 4.46 | 6.56, 6.81, 6.98 | 6.38, 6.52, 7.05 | 450 | 1.3x warm; missed: 1.7x (1.4x on one) |
| the same, saved with an order † | | 5.84, 5.89, 5.94 | | 240 | missed: 1.4x |
| snapshot, ordinary user † | | 6.53, 7.13, 7.25 | | 470 | missed: 1.7x |
| archive staged to tmpfs † | | 7.07, 7.55, 7.62 | | 499 | a snapshot is 2x faster; missed: 1.1x |
| warm local disk | 2.75, 3.09, 3.17 | 3.72, 4.08, 4.11 | | | |

- Proving what it reads costs treecache half as many operations again as direct reading. Storage alone takes 7.4 s, so no
  order can do much better than direct reading here. It does [where calls cross a network](first-figures-many-machines.md).
- Sixteen nodes are slower than one because they share the cores, as the warm runs show too.
- A snapshot cannot be twice as fast as staging here, for that would beat the warm copy.

## Full `stack`

    tcbench local --workload stack --size full --nodes 8 --cache-size 3GiB --method live,snapshot,stage,warm,floor

Each byte was fetched once, and no missing path was fetched at all.

| 8 nodes | seconds | before | operations | target |
|---|---|---|---|---|
| live (6e1fecf, on a busy host) | 82.87, 88.11, 109.99 | 83.81, 86.77, 99.96, in another sitting | 134,400 | 1.15x the floor of 64.14; missed: 1.4x |
| snapshot, root | 14.38, 14.43, 15.61 | 14.33, 14.63, 15.66 | 2,020 | 10 s: missed. 5,000 operations: met |
| snapshot, ordinary user | 31.89, 32.12, 34.58 | 33.70, 35.48, 43.23 | 2,010 | the same |
| archive staged to tmpfs † | 8.37, 8.78, 8.86 | | 1,791 | a snapshot is 2x faster; missed: staging is faster |
| warm tmpfs † | 3.28, 3.81, 3.84 | | | |
| first save † | 68.76 | | 134,406 | 1.2x the floor; met: 1.07x |

- Live, storage's operations take 67 s. Ranks spend the rest on what remains of their 400,000 misses, each a FUSE request. Those
  requests are also most of an ordinary user's time from a snapshot.
- From a snapshot, the eight nodes and their ranks use 300 CPU seconds, which is 9.4 s of all the cores. One node takes 8.19 s.

## `input` over capped links

    tcbench netns --machines 16 --link 1Gbit --workload input --method live

Commit d8ce346, and "before" is ee212dd. The input is 16 files of 62 MB, so the link alone takes 8.0 s. The times include 0.6 s of waiting for the snapshot's
instant. The targets are 80% of the link rate, and 3x the speed of the baseline, which the first release had 3.3 to 5.1 times.

| machines | seconds | before | share of the link |
|---|---|---|---|
| 8 | 9.63, 9.84, 9.84 | 9.66, 9.69, 9.76 | met: 81% |
| 16 | 9.91, 10.01, 10.42 | 9.85, 10.16, 10.82 | just missed: 79.9% |
| 30 | 10.93, 11.55, 11.93 | 11.56, 11.62, 12.11 | missed: 69% |

On a busy host, one run each of a1e1cb6 took 10.22, 10.65 and 17.86 s, and two of 57a45e1 were slower still.

With `--bytes 4GB --cache-size 768MiB` the input is five times a cache, and the link alone takes 32.0 s (e2d57da).

| machines | seconds | before | share of the link |
|---|---|---|---|
| 16 | 38.85, 38.94, 39.74 | 38.56, 38.90, 40.72 | met: 82% |
| 24 | 40.50, 40.83, 40.97 | 46.31, 46.85, 46.93 | missed: 78% |

## Small launches

    tcbench local --workload stack,mixed --nodes 8 [--treecache BASELINE]

| 8 nodes, d8ce346 | seconds | baseline, in an earlier sitting | |
|---|---|---|---|
| `stack` | 4.52, 4.52, 4.63 | 8.62, 9.80, 10.85 | 2.2x faster |
| `mixed` | 2.05, 2.11, 2.13 | 2.32, 2.45, 2.45 | met: no slower |

## Faults

    tcfault targets --repeats 1

Commit 2bc8da2, on another such machine: small `stack` on 32 nodes, three times over. With no fault it took 4.22, 4.17 and 4.27 s. No healthy
node saw an error.

| fault | seconds added | target | refetches | |
|---|---|---|---|---|
| interior node killed | 0.02, 0.00, -0.02 | 1 | 0 | met |
| paused | 0.56, 0.36, 0.51 | 3 | 0 | met |
| cut off | 0.63, 0.62, 0.55 | 3 | 0 | met |
| root killed | 1.03, 0.91, 0.93 | 5 | 2 to 14 | met |
| paused | 2.61, 2.83, 2.85 | 5 | 2 to 16 | met |
| cut off | 2.60, 2.52, 2.10 | 5 | 5 to 16 | met |
| 10% of nodes killed | -0.03, 0.04, -0.08 | 5 | 0 | met |
| input of ten caches, 3 shuffled epochs | | no refetch | 0 | met |

## One node

    tcbench local --workload import,stack --python ENV --method live,warm --runs 2    # and --ranks 100
    tcbench local --workload walk,random,mmap --method live,direct

Commit 4b6051b, small sizes, one run each. Cold times of seeded trees include 0.6 s of waiting for the snapshot's instant. The target for
a second run is 1.2x warm disk.

| | cold | second run | warm disk, second run | | anonymous and file-backed MiB |
|---|---|---|---|---|---|
| `import` | 8.29 | 2.85 | 2.87 | met: 1.0x | 58, 24 |
| `stack` | 4.19 | 0.14 | 0.11 | missed: 1.3x | 47, 23 |
| `stack`, 100 ranks | 9.64 | 0.67 | 0.47 | missed: 1.4x | 38, 23 |

| | cold | direct | operations, and direct's |
|---|---|---|---|
| `walk` | 2.94 | 1.12 | 4,510; 2,251 |
| `random` | 1.72 | 1.01 | 1,253; 2,014 |
| `mmap` | 0.77 | 0.07 | 178; 61 |

**Memory under load** has a target of 150 MiB. The busiest node is the root. It meets that with 100 ranks, and on full `stack` from a snapshot, with 108 to 122 MiB
anonymous and 23 file-backed. Live it is just over, with 116 to 125 and 36. A tree of 400,000 files takes 266 and 116 (c555272).

**Idle memory** is 10 to 12 MiB anonymous, and about 15 on the root (4b6051b). The program's text, which a machine's processes share, adds
about 12. Counting it, the root is just over the target of 25 MiB.

**Many files** (`--tree wide --files N --storage-ops 100000`, c555272): 40,000 take 20.20 s and 400,000 take 208.25 s, which is linear.

## Many nodes

    tcbench local --nodes 1,125,500,1000,2000 --files 100 --bytes 2MB --cache-size 16MiB

Commit 2e06492, with `kernel.pid_max` raised. The cores are the limit, so time grows with the nodes.

| nodes | seconds | ready | operations | the root's connections |
|---|---|---|---|---|
| 1 | 1.07 | 0.63 | 329 | 0 |
| 125 | 2.15 | 0.81 | 329 | 62 |
| 500 | 6.86 | 1.26 | 329 | 45 |
| 1,000 | 16.24 | 14.61 | 329 | 44 |
| 2,000 (d08f2c1) | 23.90, 25.08, 27.64 | 20.38 to 27.39 | 329 | 100 to 158 |

With 60 nodes to a core, the supervisor can take a starved process for hung. In one run of 2,000 it replaced
several cache processes, which cost no rank an error.

Small `stack` costs 6,564 operations on 1 node and 6,568 on 64 (ab70d91), which meets the target of 5%.
