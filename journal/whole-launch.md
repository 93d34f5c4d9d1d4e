# What does the whole launch take, on real machines?

The figures are in `docs/figures.md` as it was at 4be865c. Those from machines are of 17b22a9, but for the 125 machines, which are of fef29d9. Those from one node were of 19e7fd1,
and [have been taken again](#one-node-again). The rest of this entry is of the earlier builds.

## The benchmark did not have the shape of a job

Its ranks had no script and no working directory on storage, so it never saw what each node still asked. Now each rank is `./solve` or `python train.py`, four
directories deep, and loads ten modules. That found three things at once:

- With `--snapshot`, every machine read `bin/python3.12` from storage, since `exec` looked at the program's first line before it entered the namespace. That was mended.
- `import` looks for `_classes.py` by a relative name. That goes to the real working directory, once on each machine. It is counted apart now, since no promise covers it.
- A snapshot's Python in place looks for `lib` above its tree, through an `$ORIGIN` path, on each machine. `treecache run` finds the environment and sends ranks by the
  prefix, which `plan` does only if `--software` names it. Three runs on 16 machines (10.3, 11.3 and 11.9 s) and one on one node (5.6 s) failed on this before the benchmark named it.

Two mistakes were mine. At first nothing in the command led to the stack, so it was served in place. I saw it as one operation for each machine. And the shell that stands
in for a program was given `PWD`, and walked to it once for each rank. With storage slowed to 20 operations a second for 480 ranks, those 2,700 operations stalled it for two minutes, and 272 reads
failed. The benchmark no longer sets `PWD`. A real shell script on storage with a short attribute cache would pay this, so a large job should start under the prefix.
The benchmark of 3764adb, which has no working directory, also passes that case with the new treecache: no error, and a slowest call of 12.2 s.

Rivals get the project as a local copy for nothing, since their archive could hold it.

## Where the time goes

| launch | floor | why it is missed |
|---|---|---|
| one node, input | 100 s | Each chunk is a last copy, so the root waits for its disk: 40 GB took 31.5 s, and 24.4 with no disk tier, where storage needs 19. Reads also share their proving stat only when they queue, so a chunk costs 1.4 to 1.6 operations. |
| 16 machines, stack | 67 and 23 s | 400,000 misses through FUSE cost a node 100 to 130 CPU seconds on four cores. |
| 16 machines, sharded input | 408 s, at the 490 MB/s that one machine sent to eight by plain TCP | The input takes 365 to 480 s on other machines, so it is at the link. The stack's time comes on top. |
| 16 machines, input in step | the same | Each node receives, passes on, caches and reads 200 GB four times, at 99% of its cores. |

The caches were 12 GiB a node, and the input larger than all of them. In step, 52 chunks near the end were fetched twice, and so were some in five runs of six on one node.
One of those, the first launch in shards, was marked as failed afterwards, since its node took over 20 s to stop. That was not traced.

## Against edae2e4

In turn on one quiet machine, each with its own benchmark, so only the new one has a script on storage:

| | edae2e4 | 19e7fd1 |
|---|---|---|
| `import`, 28 ranks, first launch | 10.21, 9.69, 9.70 | 11.97, 9.72, 10.47 |
| the same from a snapshot | 7.03, 5.58, 6.04 | 6.96, 5.67, 5.57 |
| small `stack`, 8 nodes of 4 ranks | 5.55, 4.92, 4.95 | 4.32, 4.40, 4.29 |

So a first `import` is no faster, and may be slower, though it takes 12,200 operations for 14,835. It now also compresses its memory. The baseline, 75990da, was not timed.

## The hold is slower in a large job than it was

A held job fetched its input at about 470 MB/s on 16 machines, 283 on 125, and 200 on 233 and 256. The 233 that failed at 9f20e8e had got 490, on other machines.
The root's cores were two thirds idle and its sockets empty, so some window was the limit. On 153 machines with 8 GB, beside the long run:

| try | held | done |
|---|---|---|
| the window of copies tolerates 500 ms while ranks are held, in place of 100 | 31.1 | 38.8 |
| the same, with `--storage-calls 128` | 22.8 | 31.2 |

My guess had been that distant keepers closed that window. The first row is no faster than the long run, so that was wrong or not enough, and the change was dropped.
The second points at the ledger: a fetch keeps its place in the queue while half of the job records its grant, which [the simulation also shows](ledger-one-quorum.md).
Asking for grants before a fetch is admitted is the thing to try, but a grant counts even if it is never used. Each row is one run.

**So the case that failed at 9f20e8e has not been seen to pass at its full size.** A first try on 256 machines was stopped after 29 GiB, since at that rate it would have passed its own
time limit. The second had the old shape, 260 ranks on each of 233 machines. It had fetched 179 of 186 GiB after 1,080 s, with all nodes up and none fetched twice, when the machines had to be
given back, about 40 s before ranks would have started. The smaller case from the design, 64 ranks on each of 125 machines with 24 GiB, had given 2,514 errors and now gave none.

## What scaled, and what did not

Storage's operations were level: 1,354 for 114 nodes and for 9,728, and those of other machines were the planner's 34. With a snapshot, each machine costs one more, for its bind.

The slowest rank took 2.5 times as long on 9,728 nodes as on 114, and the median 2.3. The run before had 1.5 and 1.2. The median node's CPU went from 0.6 to 1.0 s, and 38 nodes share
four cores, so CPU sets the time. I did not find what takes it. Every node now handles every grant, which is the first suspect.

In the launch from a snapshot on 9,728 nodes, one node that was not the root had 1,172 connections and 1.9 GB of memory, where the 99th percentile had 73 connections. The job gave no error. The snapshot is a few chunks that all
nodes want at the same moment, so one of their keepers is the likely node. It was [traced and bounded later](crowds.md).

An earlier trial had shown the root with 723 to 895 connections among 1,232 nodes. The ledger's tree adopted whole rows of nodes whose parents had not started yet. Now a child stands in for a silent parent.

From outside, the median machine was at 60% CPU while 256 loaded the stack, and at 56% during the trial with 77 nodes on each of 125.

## Not run

On 256 machines the full stack ran only as a second launch. From a snapshot that was not unpacked it had not finished after about 170 s, and was stopped to leave time for the 200 GB.
Staging and a first launch were not run there.
9,728 nodes ran 38 to a machine, and not on 1,000 machines. The whole launch ran with a machine killed, but not with one paused.

## One node, again

The product of 879a527, on an otherwise idle machine of 32 cores, with 16 ranks. In brackets is when the last had its stack. The earlier runs were on another day, and not in turn with these.

| | floor | shards, 19e7fd1 | shards | in step, 19e7fd1 | in step |
|---|---|---|---|---|---|
| first launch | 167 | 267 (83) | 176 (69) | 346 (87) | 252 (82) |
| second launch | 123 | 185 (27) | 131 (24), 142 (28) | 260 (29) | 164 (24) |
| saved snapshot | 101 | 159 (6) | 115 (9), 120 (10) | 246 (7) | 136 (8) |

One more first launch in shards took 245 s (132), while a fault check still had 20 of the cores. No run fetched anything twice. [input-rate](input-rate.md) and
[one-pass](one-pass.md) say what each change gained.

Shards are within 1.2 times the floor. Reading in step is at 1.33 to 1.51, and I did not profile it at this size. Four ranks in step had taken 196 s on ten cores, so it is
probably the ranks' own reading of pages that other cores have just touched, and their contention for one file's page cache. The snapshot's stack took longer here (8 to 10 s) than before (6 to 7),
which I did not trace.

`import` with 28 ranks did not change. These ran in turn, on a machine of their own; the first pair of first launches was lost from the output.

| | dab1b6b | 879a527 |
|---|---|---|
| first launch | 10.9, 10.3 | 10.5, 10.1 |
| second launch | 6.8, 6.7, 6.4 | 6.3, 6.6, 6.1 |
| saved snapshot | 7.7, 6.1, 6.1 | 6.1, 6.5, 5.5 |
| squashfs, which is the same in both | 12.2, 12.1, 12.0 | 11.6, 12.4, 10.3 |

Nothing has run on real machines since 17b22a9. So [the faster hold](reserved-grants.md) and [the bound on crowds](crowds.md) have been seen at scale only in the simulation.
There, cached shards on 9,600 nodes come at 61% of all links. The run of shuffled small files at that size has not been finished on this code.
