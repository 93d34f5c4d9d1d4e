# Keeping storage busy with the right things

With no look-ahead, `import` from live storage took 14.8 s on a quiet 8-core machine, where one node reading
storage directly took 6.83 s and a recorded order 8.15 s. The launch was a chain of about 5,500 items at 2 ms
each, and storage idled for half of it. Storage's own floor is 7.3 s, so there was room for almost no wrong guess.

## Trees that are read whole

Small `stack` on 8 real machines:

| policy | seconds |
|---|---|
| no prefetch (commit 75990da) | not timed here; its `import` costs 14,620 operations |
| a source file's compiled twin, and the rest of a directory; 4 in flight (212831f) | 11.3 |
| the same with 16 in flight, and the sweep (4a6eea4) | 9.4 |

Full `stack` on 8 nodes that shared a 32-core virtual machine, with 3 GiB caches, one run each:

| sweep | storage's calls at 16 s | at 40 or 41 s | at 72 or 73 s | ranks' lookups at 120 or 121 s, of 3.5 million |
|---|---|---|---|---|
| directories listed one by one, at most 4 unused items for each use | 14,045 | 58,479 | 119,226 | 2.7 million |
| directories listed together, and 32 for each use (kept) | 16,621 | 64,479 | 127,678 | 3.4 million |

Neither had reported when it was stopped at 135 s. Storage ran at about its limit from 16 s until it had little
left to give, near 75 s. What remained was the ranks' 400,000 misses each, at 3,000 to 5,500 FUSE lookups a
second on a node. Look-ahead cannot shorten that, so the last column may be only the machine's mood.

## Which modules come next

Each policy was replayed offline against recorded orders of four programs, given all the time that it wanted
between two uses. Each cell is entries foreseen / fetched in vain.

| policy | the `import` workload (5,174) | `scipy.optimize` (1,338) | `pandas` (1,177) | `pip list` (768) |
|---|---|---|---|---|
| all siblings of a used module | 3,453 / 1,251 | 927 / 619 | 747 / 581 | 469 / 643 |
| every top-level import in a `.pyc`, all the way down | 4,858 / 3,520 | 1,202 / 5,158 | 1,056 / 5,452 | 575 / 576 |
| only those that always run, all the way down (kept) | 4,790 / 16 | 1,183 / 27 | 1,047 / 27 | 557 / 29 |

The plan was to take just the names out of a module and go a level or two deep, for fear of waste. But the
waste comes from conditional imports, and one wrong edge drags in a whole package. Decoding the jumps costs a
table of opcodes for each CPython, and then no limit on depth is needed. Most of what is still wasted is the
modules frozen into the interpreter. The twin guess went, as the follower covers it.

`go test ./internal/imports -run RecordedOrder -v -order FILE` repeats the last row. Record the order with
commit 4a6eea4: a later one includes what the follower fetched.

## Races on `import`

On a 32-core virtual machine that ran nothing else. Its speed varied between sittings, so compare within a
table only. In the first, the host was short of CPU: direct took 12.8 and 16.5 s, and warm 5.35 s. Single runs.

| policy | 1 node | 16 nodes |
|---|---|---|
| twin only | | 35.2 |
| follower, its items hidden until used (e4a4570), 3 workers | 15.7 | 20.4 |
| the same, 8 workers | 17.8 | 24.6 |
| follower, its items shown at once, 8 workers (kept) | 14.2 | 17.0 |

Hiding lets the root count waste, but costs its own ranks a round trip for each item. With 0.3% waste there is
little to count.

In the second, direct took 7.23, 7.49 and 9.93 s, and warm 2.79 s. Order took 8.16 s on 1 node and 11.16 s on
16, which shared the 32 cores and used some 350 CPU seconds.

| policy | 1 node, three runs | 16 nodes, one run |
|---|---|---|
| 4 workers | 9.49, 9.67, 9.72 | |
| 4 workers, and `DT_NEEDED` libraries followed (574eda3) | 9.25, 9.65, 9.89 | 14.29 |
| 8 workers, and libraries | 9.76, 9.84, 10.29 | 12.07 |
| 12 workers, but 2 while a rank waits for a library or chunk; and libraries | 9.87, 9.98, 10.51 | 12.20 |

I expected the loader's chain of libraries to be the critical path, and the follower's depth in storage's queue
to slow it. Neither following libraries nor yielding to them gained anything. Commit fb26c5a removed the
library follower; it may yet pay for a program that is all libraries. 8 workers were kept: they lose 0.2 s
on one node, but 4 cannot fill storage once each grant crosses a network.

In a third, the kept policy took 11.02 s on 1 node, against 8.26 s direct. Replaying an order 4, 8 or 16 items
at a time made no difference (8.26 to 8.35 s). `import` cost 14,847 operations on 1 node and 14,885 on 64; small
`stack` cost 6,564 and 6,569. Small `mixed` on 8 nodes took 2.39, 2.58 and 2.59 s with no guesses, and 2.50,
2.55 and 2.58 s with them, for 15 more operations.

## Wasted guesses

- 160 items of `import` were wasted in `lib/`. I blamed three like-named libraries in a row, which set off a
  window of 128, and made a streak earn its window. The waste stayed: half of the directory's files were indeed
  used. The threshold is now three quarters, and `import` fell from about 15,350 operations to 14,850, some of
  that from less read-ahead of chunks.
- The 220 unused items of `mixed` are hardly guesses at files: from an empty working directory there are 12. They are
  the listings below `--path` and the working directory, which keep names provable when a job writes there. They run last, and stay.

## A deep queue slows the rank

A trace of each fetch and each wait showed why following libraries had gained nothing. With 8 imports in flight, each
of a rank's 770 unforeseen fetches took 12 ms in place of 2, because storage serves in turn. And whatever was gained early
was lost again: storage idled for 40% of the launch, while Python computed between top-level imports.

| imports in flight, one busy machine, single runs | live `import` | the rank's waits |
|---|---|---|
| 8 | 12.16 | 5.2 s |
| 3 | 10.18 | 3.6 s |
| 2 | 9.13 | 3.0 s |

No constant will do, since a round trip of 3 ms needs about 10. So `pace` seeks the depth at which half of all stats take
longer than one alone does. It compares with stats that ran alone, and not with the quickest ever, or other jobs' load
on storage would hold the depth at 1.

My first version did that to itself. On one machine local directories are served too, and a stat of 2 µs passed for
storage's own time. Over loopback I saw nothing wrong. With a delay of 3 ms added to the stand-in, an ordered `import`
took 14.2 s, and 7.9 once only shared storage was timed; live, 15.1 and 12.1.

The idle time went when the root learned the program's own imports, from its script or its command line. Storage is then at its
limit from the first half second to 6.1 s. On 8-core machines that ran nothing else, one node:

| machine | direct | live | live, the plan not given the command | recorded order | before: live, order |
|---|---|---|---|---|---|
| first | 7.43, 6.45 | 7.26, 6.79 | | 6.88, 7.15, 6.92 | |
| second | 11.08, 7.85 | 8.64, 7.85, 7.92 | 8.38, 8.64 | | 11.56, 8.72 |

An order now adds little over loopback, and is level with direct: 12,050 operations take 6.0 s, and Python's checks and exit
0.7 s more. Programs that nothing was tuned to, with the job's start and end, two runs each:

| | direct | before | now |
|---|---|---|---|
| `python -m pip list` | 0.95, 0.73 | 1.59, 1.40 | 1.25, 1.15 |
| `import scipy.optimize` | 1.36, 1.36 | 3.09, 2.58 | 2.07, 2.03 |
| `import pandas` | 1.21, 1.21 | 2.19, 2.41 | 1.70, 1.82 |

I also brought the library follower back, beside the one with which each node warms its page cache. On a busy machine
it took 11.26 and 7.97 s with both, and 8.17 and 7.80 with the nodes' alone, so it was not committed.

A record used to put the loader's chain behind all the modules that had been foreseen meanwhile. It now alternates between
the two kinds. That was not timed by itself.

## The start and the tail of `stack`

For its first seconds a rank's misses list one directory after another, and no file has been used, so nothing was swept. A second
sweep now lists directories when ranks have listed more than they have used files. It also serves `mixed`: 2.19, 2.23 and 2.20 s
on 8 nodes, against 2.45 to 2.49 before and 2.95, 2.50 and 2.25 for the baseline. Sweeps now fetch large files' chunks too.

Storage then runs at 96 to 99% of its limit, and the full tree's 131,100 operations end at 67 to 70 s. Ranks need 6 to 19 s
more. They spend that on their own misses, with everything already on the node. I expected the node's sweep to be the cause, since
the root takes its reads for a rank's, and varied its lead and the root's depths. Two nodes on each of eight 8-core machines:

| directories that a node sweeps for each cold one | seconds | last fetch | the root's CPU seconds |
|---|---|---|---|
| 8 (kept) | 78.4, 82.7 | 69.1, 69.8 | 106, 122 |
| 2 | 81.4, 75.3 | 72.0, 68.8 | 129, 95 |
| 1 | 84.8, 75.2 | 75.5, 69.2 | 129, 100 |
| 0 | 78.6, 74.5 | 71.6, 69.5 | 105, 93 |
| 0 or 1, with shallower guesses at the root | 75.6 to 84.2 | 70.5 to 75.8 | 93 to 124 |

The time follows the machine's speed, and not the policy. So the nodes' sweep and the root's both stay: only the root's can
keep storage busy in an order that nobody knows, and only a node's can fill its page cache.

Guessed chunks were at first earned by any chunk's use, and one used file had all below its directory swept. A job that read
150 MiB into caches of 96 MiB then fetched 1.1 GiB. Now only chunks beyond a file's first earn them, they stop with the sweep
at half of the caches' size, and a directory must be half used.

With `--misses 0`, 200,000 tiny files take 35 s and 400,000 take 70 s on a busy machine, so the root's work is linear.

## Operations that were not saved

Of about 14,800, 4,100 go on source files' attributes, 6,100 on compiled files and 2,800 on directories. Direct
needs 9,800 because it proves nothing. So a recorded order cannot beat direct where direct is limited by the
count of operations; it does where each call is slow.

| idea | would save | why not |
|---|---|---|
| trust a lookup's attributes for a source file | 2,060 | they may come from the client's cache, and nothing proves that a lookup reached the server |
| grant a directory's entry and listing together, and share the stat | 700 | the first stat is what makes a client drop names cached before the instant; without it such a listing must be thrown away and fetched again, with no fault |
| stop reading small files along with attributes during `ls -lR` | a third of `walk` | the root never sees a read of inline content; and whether a file is inline must follow from the snapshot alone, or two fetches of one entry could differ |

These three were reasoned about, and not built at the time. The [first](snapshot-proof.md#a-lookup-as-the-proof) and the
[third](storage-operations.md#files-that-nobody-reads) have been since, and the first makes the second needless.

## Memory

Half of the root's live heap is storage's 1 MiB buffers and a third the node's, about 45 MiB in all, and the
collector lets the heap grow to twice that. With `GOGC=25` the node's peak on `import` fell from 174 to 78 MiB
(one run each, on a busy machine).

Buffers have since moved outside the heap. On full `stack` the root's node peaks at 145 to 170 MiB: up to 100 in the cache
process, whose live heap is 19, and 60 in the front. Shallower guesses made no difference that I could measure.

The counts of 12,050 and 131,100 operations above include [a shortcut](snapshot-proof.md#a-lookup-as-the-proof) that was
later found unsound and removed. They are again about 14,800 and 134,900.

## Chunks and small items apart

Slow reads of chunks filled the room for guesses, so storage's operations went unused while a large file came in. The queue now counts the two
apart (aeb9590), an order's chunks are replayed beside its small items (167f16b), and a swept directory's files are pushed when ranks
enter it (466bc5e). With as many nodes as cores the root could run only one goroutine at a time, and each call to storage held up all else.
It now runs at least four: `import` on 8 nodes and 8 cores went from about 13 s to 11.

On 32 cores over loopback, where chunks are not slow, these four together changed little. Two runs each, in turn:

| `import`, seconds | before | after |
|---|---|---|
| live, 1 node | 8.41, 8.28 | 8.08, 8.31 |
| live, 16 nodes | 10.48, 9.98 | 10.84, 9.88 |
| recorded order, 16 nodes | 9.05, 8.95 | 9.10, 8.72 |

Forty minutes later the same launch on 16 nodes took 8.7 to 9.4 s, with or without polling, and with 2 or 8 processors for each process. So the
machine's own state moves it more than any of these.

## The tail of `stack`, again

Storage is done at 68 s, and ranks at 77 to 79. If the sweep takes k directories for each that a rank waits for, it runs out of work
while the rank still has some to visit: a twentieth of them for k = 0, and a third for k = 2. That fits the tail. So I held the sweep back, by hand.

| the sweep may start a fetch while | 8,000 files, seconds | 40,000 |
|---|---|---|
| as it is (kept) | 15.36, 15.60 | 78.81, 77.09 |
| under 2 fetches run | 15.20 | 76.25 |
| under 3 | 15.30 | |
| under 5 | 15.91 | |
| under 3 small items, or 2 chunks | 15.03 | 78.03 |

The gain is within the noise, and depths so low would leave storage idle across a real network. In the tail the ranks are busy two thirds of the time
with their own misses and reads.
