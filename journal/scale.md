# From 8 machines to 960

All runs were on small virtual machines whose traffic goes through tunnels on their own cores, with a round
trip of 1 to 3 ms. [The figures](first-figures-many-machines.md) are apart. This is what each step showed.

## One tree or several

`input` of 256 MB to 16 namespaces at 500 Mbit/s, floor 4.1 s, single runs on a busy machine:

| trees | seconds |
|---|---|
| the baseline, 75990da: one tree, fan-out 8, no reading ahead | 38.3 |
| `--stripes 1` | 32.3 |
| `--stripes 1 --fan-out 2` | 10.5 |
| 7 stripes, fan-out 8 (the default) | 8.2 |
| `--fan-out 4` | 7.6 |

A binary tree gets most of the gain, but is 14 deep at 9,600 nodes, and every cold lookup pays the depth.
Fan-out 4 was within the noise of 8. Cut-through forwarding, other chunk sizes and compression of live data
were not built.

**Stripes still reach only about half to 70% of a capped link.** Each node sends and receives 1.0 times the
input, so the trees are balanced. These were tried on 16 machines, and were not the cause:

| guess | test | result |
|---|---|---|
| the window is too small | 192 MiB in place of 48 | 20.8 s against 22.2 s |
| BBR holds flows back | cubic, three runs each on a quiet machine | 19.3 to 21.0 s against 17.4 to 21.8 s |
| keepers' copies delay ranks' | send them last (a11358b) | 12.9 and 10.3 s against 12.9 and 12.5 s |

What the traces show is one node's eight children waiting together on one chunk, while links stand a third idle.
Every link is needed at 100%, so time lost anywhere is never made up. [capped-links](capped-links.md) found one
cause of it.

The third guess did harm. With copies sent last, 200 GB on 64 machines fetched 277 chunks twice with no fault.
The likely cause is that full links starved the copies past the 20 s for which the root shields an item. They are
level with reading ahead again.

## Ranks in step

At 40 nodes on one core, a node received 4.9 MB for 2.5 MB of files. Every rank asked for an item just as it was
being pushed. A parent now remembers what it has just pushed to each child, and nodes receive 1.00 times the data.

Such a machine spends its time switching: 950,000 context switches for 4,000 file reads, many of them from the Go
runtime's monitor thread. A timer slack of 1 ms cut the launch from 15.4 s to 10.3 s. It was not kept, since it
helps only a test that crowds nodes onto a core, and would delay that thread on a real node.

## Latency, not storage

Full `stack` from live storage on 64 machines had not finished after 200 s, with storage two thirds idle. On one
machine nothing had shown it. Each directory and each large file cost the ranks a trip to storage and down the
trees. The root cannot push large files, since it cannot tell whether all nodes want all files or each its own.
A node can tell, so the warmer that had been built for saved snapshots now runs on live trees too.

| 5,000 files, 2 machines, floor 8.4 s | seconds |
|---|---|
| the root's guesses and sweep | 19.8 |
| and the warmer | 14.8 |
| the warmer without the root's sweep | 15.7 |

The same held for a saved snapshot: 54.2 s on 64 machines, where staging an archive took 42.7 s. Fetching the
whole file in order, once ranks read it wholesale, took a 2 GB tree on 2 machines from 14.7 s to 10.4 s, against
10.7 s for staging.

## 9,600 nodes

Nothing new broke. Two mistakes were in the test. Finding the victim by `status` takes 8 s when 40 nodes share each
core, so faults on 240 machines landed at the end of the launch. And a fault at a fixed time misses a launch that
starts late. On 960 machines, faults were timed on the victim's own machine.

## Earlier figures

These were taken before the ledger grew to 9 voters and the links and pushes were rebuilt. Times are seconds until the slowest
rank is done. The machines differ between sittings by up to a factor of 2, so only large changes mean anything.

**960 one-core machines, 10a0e60**, with 10 nodes on each and 400 files. Each item was fetched once unless the row says otherwise.

| nodes | fault | seconds | slowest call | root's links |
|---|---|---|---|---|
| 100 | | 8.55, 10.12 | | 51, 99 |
| 960 | | 10.00 | | 47 |
| 9,600 | | 11.13, 9.98 | | 47, 46 |
| 9,600, one tree of fan-out 2 | | 10.49 | | 44 |
| 9,600 | a stripe's head killed with its machine, at 4 s and at 5.5 s | 9.84, 10.43 | 0.90, 0.75 | 72, 62 |
| 9,600, fan-out 2 | a node with 4,469 descendants paused with its machine, at 4 s | 10.16 | 1.61 | 29 |
| 9,600 | 40 machines cut off, from some time after 3 s | 11.54 | 1.59 | 121 |
| 9,600 | the root killed with its machine, at 3.5 s; 3 items were fetched again | 13.51 | 1.92 | 120 |

The ranks that were cut off finished after the heal, at 31 s, with no error. Measured from outside over half a
minute of that run, most of it waiting, the median machine used 18% of its core and the busiest 28%.

**240 one-core machines, 5e335b3**, with 40 nodes on each core, which is then the limit. 200 files, 5 MB.

| nodes | slowest | slowest 1% | median | all ready | operations | root's links |
|---|---|---|---|---|---|---|
| 120 | 33.45 | 33.43 | 29.03 | 4.30 | 657 | 43 |
| 9,600 | 47.19 | 43.44 | 38.91 | 8.23 | 657 | 70 |
| 9,600 | 40.77 | 37.47 | 28.13 | 5.55 | 656 | 46 |

"All ready" includes starting 80 processes on one core. With 100 files, a launch took 22.96 s, and 21.84 and
23.95 s with a head killed late in it.

**Full data on four-core machines, 2e06492.** On the 64, plain TCP gave each 224 to 585 MB/s, and 400 at the median.

| workload | machines | seconds |
|---|---|---|
| `import` | 16 | live 26.70, snapshot 15.90, staged archive 12.45, warm 4.06 |
| `stack` | 16 | snapshot 33.86, staged archive 36.94 |
| `stack` | 64 | live 126.58 |
| `input`, 20 GB, 768 MiB caches | 64 | 110.38, or 181 MB/s |
| `input`, 200 GB, 6 GiB caches (a11358b) | 64 | 1,061, or 188 MB/s |

The 200 GB run is the one that fetched 277 of its 191,000 chunks twice. It has not been repeated. The baseline commit moved
55 MB/s on 16 machines.

## A slow sitting, or a slower product?

At 84f9729 the 100-node launch took 15 to 19 s, where 10a0e60 had taken 8.5 to 10. Before paying for 960 machines, both were run in
turn on five groups of ten machines. The machines were the cause.

| commit | group 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 10a0e60 | 17.17 | 16.27 | 17.81 | 15.47 | 21.54 |
| f9f371c | 15.13 | 15.01 | | 14.11 | |
| 84f9729 | 15.39 | 14.82 | 17.03 | 13.18 | 20.11 |

The 16 four-core machines were as slow. Half an hour earlier, another 16 had run `import` in 3.3 s warm, 6.2 to 6.6 from a
snapshot, 9.0 staged, 10.9 live, 10.3 in order and 24 to 30 direct, and `stack` in 24.7 s from a snapshot and 29.3 staged. Their speed
drifted too. At bfb70f0, live `import` took 17.01, 18.49 and 20.29 s, and 12.08, 18.32 and 16.06 in order. A quarter of an hour later
84f9729 took 13.6 to 15.5 s live on the same machines, though it needs 14,850 operations and not 12,070. The later runs are the ones to go by, since the
shortcut that saved those operations was unsound. Some runs on the 16 overlapped with runs on other machines of the same pool, and one
staged run of `stack` was lost to a time limit set too short around it.

`--fault-at 3s` cannot be kept at 9,600 nodes: the victim is chosen by `status`, and the faults landed at 11.7 and 14.6 s. After the root was
killed there, its successor ended with 320 links, against 120 at 10a0e60. That was one run, and was not looked into.

## Second fetches at 20 GB

With 768 MiB caches on 64 machines, 84f9729 fetched 27 chunks twice with no fault, and the median node received 28 GB for 20. f9f371c fetched none
twice. The file fetched most often was the same in all four runs that had any.

| guess | test | result |
|---|---|---|
| reading ahead takes the room for items in transit | half the budget (073f820) | 26 and 29 chunks twice; still 28 to 29 GB |
| a tour's wrong guess is evicted before its turn | tours off, on 9843638 | 62 fetches again, one chunk three times; 147.99 s |
| the root evicts what no keeper has yet, when every segment has a held item | it waits instead (daba477) | none twice, in one run; 127.38 s |

The extra bytes are not new, and are not read-ahead: f9f371c received 30 GB, and the seven nodes that pass little on receive exactly 20. The likely
cause is that a parent fetches again what it has already evicted, for children that are out of step.

## Before and after even trees

ee212dd and 6974cea were run in turn on the same four-core machines, 16 in one sitting and 64 in another. Runs are in the order taken.
The last column is what the manual gave until then, from other machines, at bfb70f0, 84f9729 or daba477.

| launch | machines | ee212dd | 6974cea | the figures replaced |
|---|---|---|---|---|
| `import`, live | 16 | 9.63, 9.49, 9.45 | 9.86, 9.39, 9.31 | 13.57, 14.29, 15.47; 14.99 on 64 |
| `import`, snapshot | 16 | 5.94, 5.20, 4.98 | 6.52, 5.79, 4.67 | 9.51, 10.85, 11.27, 11.30 |
| `stack`, live | 16 | 83.91 | 82.61, 83.12 | 129.33; 120.98 on 64 |
| `stack`, snapshot | 16 | 21.59, 19.09 | 20.29, 14.66, 18.09, 21.43 | 36.07, 38.41 |
| `input`, 4 GB | 16 | 15.75, 16.98, 17.41 | 18.39, 16.25, 17.83 | 23.15, 23.98, 26.48 |
| `input`, 20 GB | 64 | 100.93 | 83.13, 88.17 | 127.38 |
| GB that its median node received, and the most | | 25.7, 30.3 | 22.1, 22.6; 21.7, 22.5 | 28 to 30 at the median |

Also replaced: `import` took 43 to 70 s direct, 10.8 to 12.3 in order, 8.3 to 8.7 from a snapshot in order, 16.6 to 19.3 staged and
5.5 to 6.0 warm. `stack` took 47 to 48 s staged. Plain TCP gave the slowest of 16 machines 253 to 281 MB/s, and of 64, 200 to 254.
Before daba477, 20 GB took 124.58 s (f9f371c), 132.46 and 138.41 (c555272), and 161.68 (84f9729).

- **Only 20 GB on 64 machines shows a gain**: 13 to 18% less time, against one run of the old build. That is the case that
  [even trees](even-trees.md) and [sending late children to the keepers](keepers.md#a-late-child) were for. Neither build fetched a chunk twice.
- **The rest of the fall in the manual's figures is not from these commits.** The old build fell as far, and warm disk and plain TCP, which use
  no treecache, were nearly twice as fast as before.
- At the median the new build was 11% slower on `import` from a snapshot, and 5% on 4 GB. The runs overlap, and three each cannot settle it.
- On 4 GB the share of plain TCP fell from 54-68% to 46-54%, and the old build got 48-55%. The median rank is done in 12 to 14 s, and a few
  machines take up to about 5 s more. They are mostly the same four, whose plain TCP was not the slowest. That was not looked into.
- The floor is what the slowest machine received. Among the 64, the least that one *sent* was 235 and 237 MB/s, which is about what treecache moved.
- Direct `import` took 13 s on one machine and 22 and 25 s on two others of the same sitting, so one machine is a poor yardstick. The manual uses the best.
- The launches of 100 and 960 nodes, and their faults, were not repeated, since no machines could be had.

## Shallower sweeps on 16 machines

57a45e1 and a1e1cb6 were run in turn on the same 16 four-core machines, the older first in each pair. Among the commits between them are
shallower sweeps (59dc0a8) and processors of their own for calls that wait for storage (0d8d42e).

| live launch | 57a45e1 | a1e1cb6 |
|---|---|---|
| `import` | 10.62, 10.25, 10.40 | 9.98, 9.76, 11.26 |
| `stack` | 93.31, 91.38, 94.17 | 96.69, 95.07, 99.04 |
| its slowest call | 0.37, 0.54, 0.29 | 1.19, 0.50, 1.05 |
| items that its root fetched ahead | 47,485, 47,501, 47,449 | 44,580, 44,850, 45,379 |
| its root's CPU seconds | 75.8, 71.2, 80.5 | 76.0, 75.3, 87.6 |

**Live `stack` is 4% slower**, by 3.4 to 4.9 s in each pair, and the runs do not overlap. Which commit costs this was not looked into.
`import` is within the noise.

## Figures replaced at a1e1cb6

The sitting that replaced these was slower: warm disk took 4.5 s for `import` against 3.2, and 7.3 s for `stack` against 2.7 and 4.7.
But staging `stack` took about the same, while the snapshot went from 19 s to 28. No older build ran from a snapshot in that sitting, so
a slower product is not ruled out.

**Four-core machines, 6974cea.** It had [a faster way to answer misses](same-core.md), since removed. Its live and snapshot runs on 16 are
in "Before and after even trees".

| launch | machines | seconds |
|---|---|---|
| `import` | 1 | direct 13.07, 13.17; on two other machines, 22.49 and 25.34 |
| `import` | 16 | in order 9.18, 9.31, 9.66; snapshot in order 4.46, 5.26, 5.78; staged 12.62, 13.56, 14.06; warm 2.86, 3.19, 3.25 |
| `import` | 64 | live 10.19 |
| `stack` | 1 | snapshot 14.04, with storage at 200,000 operations a second |
| `stack` | 16 | staged 36.63, 38.12, 42.30; warm 2.68, 4.69 |
| `stack` | 64 | live 94.63 |

**One-core machines, before even trees**, live, with 10 nodes on each and 400 files. Each item was fetched once, faults included.
Faults hit the whole machine.

| commit | nodes | no fault | the root killed | a stripe's head paused |
|---|---|---|---|---|
| c555272 | 100 | 22.72, 19.05 | | |
| | 9,600 | 18.62, 20.24 | 24.36, at 11.7 s | 22.26, at 14.6 s |
| 84f9729 | 100 | 19.46, 15.50 | | |
| | 960 | 17.01, 15.81 | 20.22, at 3.1 s | 18.14, at 3.0 s |

So 9,600 nodes took 0.8 to 1.1 times as long as 100, where a1e1cb6 takes 1.3. The difference is in the 100-node runs, which rest on ten
machines. At a1e1cb6, those ten were done in 13.99 and 15.64 s as part of the 9,600, and in 13.21 and 15.48 s alone. From a snapshot they took
7.39, 4.35 and 5.14 s, and 3.71 and 4.77 alone. In the first of these, the first launch on new machines, the median node was ready only at 4.05 s.
