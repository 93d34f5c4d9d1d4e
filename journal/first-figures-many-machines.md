# The first design's figures on many machines

These runs are of the code up to edae2e4. [Today's figures](../docs/figures.md) are in the manual.

The machines are virtual, with 1 or 4 cores and 4 GiB a core. Their traffic goes through tunnels that use those
cores. A round trip takes 1 to 3 ms, to storage too. Speeds differ by up to a factor of 2 between machines, and from
one hour to the next, so compare figures only within a table. One more machine, of 8 cores, serves the stand-in at
2,000 operations a second.

Times are seconds until the slowest rank is done, from a cold start, as root, with every answer checked. Each time
is one run of `tcbench machine` ([the benchmark](../docs/benchmark.md)). No run gave a wrong answer, a call
over 30 s, or a failed read on a healthy node. `import` has no figure for its slowest call.

## 9,600 nodes on 960 machines

![Launch times at 100 and 9,600 nodes](first-figures-many-machines.svg)

`scripts/plot-launches` (at edae2e4) drew this from [first-figures-many-machines.csv](first-figures-many-machines.csv).

    --workload stack --nodes 10 --files 400 --bytes 10MB --cache-size 64MiB --start-delay 3s --method snapshot,live

Commit a1e1cb6, in one sitting. One core a machine, and one rank a node on a real mount. The 100 nodes are on ten of the same
machines. `stack` is scaled to a hundredth of its files and 1/600 of its bytes, and keeps ten misses for each file. Planning is
not timed. With no fault, each item was fetched once.

| method | nodes | slowest | slowest 1% | median | all ready | operations | root's links, MiB, CPU seconds |
|---|---|---|---|---|---|---|---|
| live | 100 | 13.21 | 13.21 | 12.58 | 0.87 | 1,311 | 68, 32, 1.7 |
| | 100 | 15.48 | 15.48 | 15.05 | 1.06 | 1,311 | 76, 33, 1.9 |
| | 9,600 | 17.43 | 15.04 | 13.73 | 1.11 | 1,311 | 49, 35, 1.9 |
| | 9,600 | 20.33 | 16.82 | 15.44 | 1.43 | 1,311 | 49, 36, 2.3 |
| snapshot | 100 | 3.71 | 3.71 | 2.95 | 1.40 | 29 | 44, 27, 0.2 |
| | 100 | 4.77 | 4.77 | 3.34 | 1.89 | 29 | 42, 28, 0.2 |
| | 9,600, the machines' first launch | 9.72 | 9.18 | 7.29 | 5.01 | 29 | 73, 34, 0.8 |
| | 9,600 | 5.93 | 5.39 | 4.13 | 2.15 | 29 | 49, 31, 0.3 |
| | 9,600 | 8.64 | 7.36 | 5.36 | 3.55 | 29 | 49, 30, 0.4 |

| target | live | snapshot |
|---|---|---|
| 9,600 nodes take at most 1.5x as long as 100 | met: 1.3x (1.13 to 1.54 between single runs) | missed: 2.0x (1.24 to 2.62) |
| all are ready within 3 s | met | missed in two runs of three |

Ratios are of medians. Storage's load is the same at both sizes, and its floor is 0.7 s live. Ten nodes and ten ranks share each
core, and the slowest of 960 machines sets the time: live, the median rank takes only 1.06 times as long as at 100 nodes. From a
snapshot it takes 1.7 times as long.

    --method live --fault kill --victim root --whole-machine --fault-at 3s

| nodes | fault | at | slowest healthy | added | target | slowest call | fetched twice | root's links |
|---|---|---|---|---|---|---|---|---|
| 9,600 | the root's machine killed | 6.9 s | 20.56 | 0.2 to 3.1 | 5: met, in one run | 1.81 | 3 items | 115 |

"Added" is against each of the two runs with no fault. The median rank lost more, 4.5 to 6.2 s. The fault came later than asked,
since the benchmark first finds its victim by `status`.

## `import`

    --workload import --python ENV --method warm,snapshot,snapshot-order,order,stage,live

Here and for full `stack`: commit a1e1cb6, four cores a machine, and one node on each, in one sitting. Runs are in the order taken.
Operations and ratios are of medians. Through treecache, each item was fetched once in every run.

| machines | method | seconds | operations | floor | target | |
|---|---|---|---|---|---|---|
| 1 | direct | 26.69, 28.44, 27.23 | 10,842 | | | |
| 16 | live | 9.98, 9.76, 11.26 | 14,833 | 7.4, storage | 1.25x direct | met: 0.37x |
| 16 | recorded order | 10.06, 9.86, 9.70 | 14,750 | 7.4, storage | under direct | met: 0.36x |
| 16 | snapshot | 8.19, 6.62, 6.69 | 415 | 4.54, warm | 1.3x warm | missed: 1.5x |
| | | | | | 2x faster than staging | just met: 2.1x |
| 16 | snapshot in recorded order | 6.25, 6.62, 5.87 | 223 | 4.54, warm | 1.3x warm | missed: 1.4x |
| | | | | | 2x faster than staging | met: 2.2x |
| 16 | staged archive | 13.08, 14.14, 13.98 | 498 | | | |
| 16 | warm local disk | 4.37, 4.54, 4.81 | | | | |

Storage's floor is the launch's own operations at 2,000 a second. Direct reading pays a round trip for each operation in
turn, so it does worse here than [on one machine](first-figures-one-machine.md). It also depends on the machine: the best in another
sitting took 13.07 s, against which both targets are still met.

## Full `stack`

    --workload stack --size full --method live,snapshot,stage,warm

| machines | method | seconds | operations | most CPU seconds on a node | target | |
|---|---|---|---|---|---|---|
| 16 | live | 96.69, 95.07, 99.04 | 134,548 | 84 | 1.15x storage's floor of 64.14 | missed: 1.5x |
| 16 | snapshot | 27.67, 27.88, 30.00 | 2,168 | 27 | 5,000 operations | met |
| | | | | | 10 s | missed: 27.9 s |
| | | | | | 2x faster than staging | missed: 1.4x |
| 16 | staged archive | 40.14, 39.16, 39.88 | 1,791 | 24 | | |
| 16 | warm local disk | 7.26 | | | | |

That commit had [shallower guesses](sweep-depth.md), since removed, which slowed live launches: 57a45e1 took 91.38, 93.31 and 94.17 s in turn with it.
No missing path was fetched at all. Warm disk is the snapshot's floor on these machines. The same machine was the slowest in every
snapshot, staged and warm run; from the snapshot, the median rank was done in 22.6 to 23.6 s.

## `input`

    --workload input --bytes 4GB --compute

Commit ffbfbb3 on 16 machines, in one sitting, during which they grew slower. The target is 80% of the link's rate. Where links are not
capped, that is what the slowest machine receives by plain TCP in 6 s from eight others, while it sends to eight. Each item was fetched once.

| links | seconds | share of the link | |
|---|---|---|---|
| capped at 1 Gbit/s | 35.27, 35.28, 35.47, 36.30 | 90% | met |
| capped at 2 Gbit/s | 21.01, 22.76, 24.70 | 70% | missed |
| the same, later | 25.74, 28.28, 28.37 | 57% | missed |
| plain TCP: least 488 MB/s before and 506 after | 17.20, 17.52, 17.64 | 46% | missed |
| later: least 271 MB/s after | 25.79, 26.26, 26.34 | 56% | missed |

- Above 1 Gbit/s these machines are the limit. First use of their memory takes about 3 s a GiB, and each byte needs that twice: in the
  cache file, and in the mount. One of them also sent only 230 to 320 MB/s of plain TCP, and nearly every node passes on as much as it receives.
- [The baseline](baseline.md) moved 55 MB/s uncapped, on another 16 machines. These runs are 4.1 times that, and the later ones
  2.8 times, against a target of 3.

With `--bytes 20GB --cache-size 768MiB`, 64 machines took 83.13 and 88.17 s (6974cea). That is 60 to 78% of plain TCP, whose least was 379 MB/s
before and 310 after. Such a cache holds a few seconds of the input, and ranks drift further apart than that, so the median node received 22 GB.

## A projection, not a measurement

From 100 to 9,600 nodes, storage's load stayed level, and the scaled launch took about 4.5 s longer by either method. A stripe is
6 deep at 9,600 machines and 7 at 20,000. So a full launch at either size should take no less than on 16 to 64 of the same machines.
If that extra time is fixed, it adds little. If it grows with the work, it is 1.3 times as long live, and twice from a snapshot.

| on 9,600 or 20,000 nodes | at best, at 2,000 operations a second | on machines like these | each node reading storage itself, at 9,600 |
|---|---|---|---|
| `import`, live | 7.4 s | 10 to 15 s | 14 hours |
| `stack`, live | 67 s | 97 to 130 s | weeks |
| `stack`, saved snapshot | 1.1 s of storage | 28 to 57 s | |
| `input`, 200 GB | 100 s | 850 s | 11 days |

Faster links and cores should move these toward the first column. The full data has not been run on more than 64
machines, and nothing has been run on a real parallel file system. The journal has runs of earlier commits that were not repeated:
[live launches on 64 machines and a paused head among 9,600 nodes](scale.md#figures-replaced-at-a1e1cb6), and
[200 GB of input, 40 nodes on a core, and 40 machines cut off](scale.md#earlier-figures).
