# Why was storage not busy on real machines?

Figures are from 16 machines of 4 cores and 4 ranks, one run each, with a log of the root's queue twice a second. Storage serves 2,000 operations a second.

## The link to storage

The full `stack` ran at 800 operations a second, with every place at storage taken and a fifth of the root's CPU idle. Bytes were steady at 40 MB/s: that was all that this
pair of machines carried, over 28 connections. So 6 GB took 150 s, whatever the cache did. I had expected CPU to be the cause.
All that follows has `--compute`, which takes that link out of the measurement.

## One name of a directory at a time

A second launch ran at 1,000 a second. A stat took 5 ms, but its fetch held a place for 27. [A forced lookup](remembered-launches.md#one-operation-on-fuse) holds its directory's lock,
an order names a directory's files together, and half of all files are in directories of 30 or more. So the 28 places held the names of five directories or so.

| 10,000 files, which storage can prove in 5.7 s | storage is done at |
|---|---|
| the queue prefers other directories, and otherwise takes the oldest | 10.5 s |
| **a lane for each directory in front of the queue, and the root replays each directory as one run (kept)** | 7.1 s |

The first failed because a node's requests are more urgent than the replay, and span few directories, so they still took every place. I found no call that forces a lookup
without the lock. Lanes apply only to FUSE, since other clients prove names side by side.

What is left is CPU: the root's machine is then 95% busy, and a stat takes 8 ms for 2.8 alone. More places gained nothing there.

That run had 256 runs under way at once, which lost the order among them: a test saw the last file fetched before 60 others. Now there are 32, and 32 chunks beside them.
With that the full `stack` had storage done at 30.5 s for a floor of 22.4, the root's machine 95% busy, and ranks done at 38 to 49 s. The memory's 2 GB had all been read by 12 s,
long before ranks needed them. Pacing those by the stats may save the nodes some work, and was not tried.

## A first launch

Storage could serve the full `stack` in 66.5 s, and was done at 88. The log showed two causes.

- A stat took 10 ms, most of it waiting for a core, so 28 places just failed to cover the round trip. There are now 64 (`--storage-calls`), of which chunks get 28 as before.
  While idle work waits and no rank does, the root uses more and more of them, whatever the stats' times say.
- Idle chunks on their way to keepers had a window that closed when a fifth took over 500 ms. A few busy keepers did that with no link full, and it fell to 8 MiB, which stopped
  small files too. The bound is now what keepers confirm in a second, and 8 MiB more. That still keeps a slow link's queue short.

With both, storage ran at about 1,870 a second and was done at 75.5 s. I did not time them apart at this size. On 10,000 files, 64 places alone took 19.5 s to about 18.6.
Of the 9 s that are left, 3.5 are a lull before the fronts begin to sweep. The slowest rank took 121 s and the median 102, so the rest of that launch is not the root's.

The price is that more is unconfirmed when a root is lost. In the simulation 107 chunks were fetched again for 72, and 63 grants wasted for 26.

## A job array

A memory had its own order, of all that had been fetched. That included guesses, and the packages that the root lists in case Python compiles them. Later launches proved them all again.
Now the root follows the trace of what ranks used, and lists no packages if there is one.

| operations of one task | no cache | before | now |
|---|---|---|---|
| `import json, argparse, logging` | 194 | 243 | 160 |
| `import numpy` | 639 | 498 | 402 |
| `import pandas` | 2,251 | 1,388 | 1,277 |
| one file of a venv with 200 packages that were never compiled | | 435 | under 50 |

I could not find the program that cost 1,760 against 1,412. An environment that was never compiled is the likely cause, since all of its directories were listed.

The price: a package that the program has never used is not listed early. If it is first compiled elsewhere during the job, and then imported, that is a loud error.

A trace is one node's. So a job of several nodes also keeps a roster of the files that any of them asked for, and the root proves those after the trace.

## The hold

A chunk was read, copied behind its header, and copied into the arena. It is now copied once. With 16 GB in shards and 1,024 ranks the root's cache process took 2.1 CPU seconds a GB:

| | |
|---|---|
| storage to the arena: the read, digests and one copy | 0.5 |
| the cipher | 0.55 |
| writing to sockets | 0.35 |
| waking and parking threads | 0.35 |
| the ledger, replies and the rest | 0.35 |

To read straight into the arena would save 0.08, and would hold a frame for as long as storage stalls. It was not built.

## What was merged

A preload, the hold and the head start are one type of walk, with a condition to go on and one for release. The root's sweep and the memory's own read-ahead are gone, since fronts walk their traces.
The queue is admission alone: its order is in `line.go`, and what keepers owe is in `backlog.go`. Its lines are not the common window type, which cannot put a file's reads together. Lanes are.

## What the roster gains

It had never been measured, and was to be deleted unless `mixed` showed a gain. These are second launches at cd7e67d5, with and without it, in turn:
`tcbench local --workload mixed --nodes 4 --ranks 1 --storage-latency 2ms --method remembered`.

| the first launch | operations with the roster | without |
|---|---|---|
| of one node, as `tcbench` makes it | 2,220, 2,229, 2,188 | 2,213, 2,232, 2,216 |
| of the same four ranks, with `--files 8000 --bytes 200MB` | 3,890, 3,824, 3,971 | 6,368, 6,284, 6,289 |

The first row nearly got it deleted. But a job of one node writes no roster, so **`tcbench` as it is cannot show the gain**. For the second row I changed its first launch by hand, and did not commit that.
There the root fetched 2,690 items ahead where it fetched 1,625, and the slowest rank took 4.4 to 4.5 s where it took 7.2 to 8.5, on a busy machine. I did not trace why the operations fall. The roster stays.
