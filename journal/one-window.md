# How can one window fill far storage, and yield on busy storage?

## The problem

The root had four controllers with fixed bounds: a pace for small fetches, a depth for chunks, a backlog for keepers, and a lane past a hung mount. They failed in both directions.

- 28 reads at a time gave 0.47 GB/s from storage that was 20 ms away and had no limit. A bare program got 11.2.
- Beside one job on storage that was 90% busy, a bystander's `ls -l` took 846 ms. Beside a plain reader it took 185.

A stat is late for four reasons: distance, a queue at storage, busy cores on the root, and the root's own full uplink. Only the second is a reason to make fewer calls.

## Five designs

Each ran for two simulated minutes against a server of 2,000 calls a second, with one seed. The first three columns are one job's calls a second, and busy cores add about 10 ms to four calls in five.
The rest are a bystander's mean wait, over that beside as many plain readers. All are in the history of `internal/window`.

| | busy cores | 20 ms away | both | 90% busy | 100 jobs | that start over 20 s | that come and go |
|---|---|---|---|---|---|---|---|
| compare each stat with one made alone, like Vegas and the old pace | 1,958 | 1,976 | 1,967 | 3.42 | 4.00 | 7.01 | 7.85 |
| rate times four round trips and 10 ms, like BBR | 124 | 1,979 | 36 | 1.28 | 1.00 | 1.25 | 1.05 |
| shrink only if the quickest stat of a while is late, like CoDel; probe alone for a longer path | 1,889 | 1,983 | 36 | 0.99 | 1.05 | 1.63 | 1.64 |
| the same, but all jobs drain at the same time of day | 1,889 | 1,923 | 1,818 | 1.00 | 1.06 | 1.12 | 1.36 |
| **and shrink when the round trip proves shorter (kept)** | 1,947 | 1,927 | 1,823 | 1.05 | 1.06 | 1.10 | 1.24 |

No job can tell by itself that 50 ms is a hundred other jobs' queue, since its own share of that is 1%. But their clocks agree, so they can all step back at once. That costs 3% at 20 ms.
A target of 2 ms in place of 1 gained 1.5% on busy cores, and took 20 jobs from 1.17 to 1.31.

Forty seeds then showed that bad luck kept a window small on busy cores in 9 runs of 80. So a standing queue now halves the speed of growth, where it had stopped it. In 5 of 40 seeds, 20 jobs then gave 1.25 to 1.27.

Beside 100 plain readers a job gets 108 calls a second. That is too little for one that stands for thousands of readers, so from 100 nodes on it may add a sixth to the delay.
With a fifth it got 348, and a hundred such jobs gave 1.23 to 1.60.

## On real processes

These ran on four cores, with `--compute`, against c11aa7a. Each figure is one run. Those marked * include other changes of the same hour.

| | before | after |
|---|---|---|
| a bystander's mean ms beside 20 jobs; beside plain readers 228 | 756 | 256 |
| the same beside one job, on storage that is 90% busy; 185 | 846 | 201 |
| first launch of 8,000 files, seconds; storage needs 13.3 | 15.3, 15.2, 15.2 | 16.1, 15.3, 14.9*, 15.0* |
| its second launch | 5.55 | 5.59 |
| a snapshot of it, and 4 GB of input | 9.05, 8.86 | 6.83*, 7.12* |
| first launch of 2,000 files, 20 ms away | 10.2 | 10.2, 9.9 |
| the same on 4 nodes and near storage, with the root killed | 4.44, 4.29 | 4.33, 4.38 |
| its refetches | 7, 6 | 21, 25 |
| with the root paused | 4.50, 4.51 | 4.50, 4.52 |

The bystander's worst single wait beside 20 jobs was still 1.4 to 2.4 s, and I did not find why. A hundred real jobs ran the machine out of process IDs, so that case is only simulated.
At 20 ms the window is mostly not full: nodes ask for too little, and for 3 s only one thing at a time.

## What went wrong on the way

| symptom | cause | change, and its gain alone |
|---|---|---|
| input that fills idle time took a simulated stack from 6.0 s to 9.8 | a full window keeps a short queue, which each lookup joins | half a window gave 9.3, since the window then doubled. A second one with a quarter of the target gives 6.8; the old code gave 6.2 |
| 1,578 operations for a stream on busy storage, for 1,220 | with one call at a time, two files took turns, and no reads shared a stat | a stat that no rank waits for gathers reads for 80 ms: 1,442. A demand also moves its file's read-ahead to the front: 1,262 |
| a first launch on a 400 Mbit/s link took 23.9 s, for 22.2 | stats waited behind what the root sent | the growth of TCP's round trips to peers is excused: 20.0. If storage has its own network, the root yields too little meanwhile |
| a lost root wasted 108 to 160 grants | reservations followed bursts | they ease off as keepers fall behind: up to 64. A cap by the commit's time also did that, but would starve jobs whose commits are slow |

## Merged reads

Chunks of one aligned block that wait together are read by one `preadv`. Each keeps its own grant, proof and retries. A failed request costs each of them a fetch, so only first fetches with two to spare are merged.

| a stream of 1 GB; 300 operations a second, 2 ms away, requests of 4 MiB | seconds | operations |
|---|---|---|
| before | 4.33, 4.37 | 1,232, 1,242 |
| merge those that happen to wait | 3.51, 3.22 | 949, 869 |
| **and let a guess wait 2 ms for the rest (kept)** | 2.07, 2.17 | 473, 490 |

This has run against the stand-in only, and not on Lustre.

## Far storage with no limit

The target was 10 GB/s on 16 cores, or 80% of a bare program's rate. **It is missed.** The simulation gives 11.5 GB/s. Real processes had 12 quiet cores, which the stand-in shared. One node preloaded for five seconds, in a build that let a preload outgrow its cache.

| each row adds to the one above | GB/s |
|---|---|
| before | 0.47 |
| the windows, with up to 256 calls | 4.44 |
| reads may queue for 100 ms, not 50 | 4.39 |
| a large group does not wait for the stat before its own | 5.08 |
| one goroutine runs all chunks' events under the node's lock | 5.96 |
| the walk keeps more in line; reads ease off before keepers; such a group is 64, not 40 | 5.71, 5.56, 5.60 |
| **reads' buffers may be as large as the arena, not half (kept)** | 6.15, 6.69 |
| a bare program of 256 threads, which only reads | 11.24 |

The root takes 0.67 CPU seconds a GB, of which the digests and the copy to the arena are 28% each. The stand-in takes as much again, so these cores allow about 9 GB/s, and three were idle.
512 calls gave 5.7, and 8 or 64 of the runtime's processors 6.8 and 6.9. Collecting garbage twenty times less often gave 7.9. That was not kept, since a large heap would grow as much, but fewer allocations for each chunk is the next thing to try.

I had expected the node's lock to be the limit. No bytes are copied under it, and a third of its CPU time went on growing the stacks of new goroutines. It is now held 0.11 s a GB, for 0.16.

Nodes still have one connection each way. One carries 2.1 GB/s (`BenchmarkHop`), and a large job's root sends on eight or more. Two nodes preloaded at 3.4 GB/s and nine at 3.2, on the same 12 cores, so more connections were not what they lacked. Several for each peer were not built.
