# In what order should a first launch sweep?

## The problem

When storage had finished a first launch, ranks had used only a third to a half of the files. All that was left of their own work came after that.
[Earlier trials](sweep-depth.md) varied how much the sweep fetched, and gained a few percent. None varied what it fetched: it went depth first, in the order of names.

A log of the front showed ranks waiting in lookups for half of storage's time, at directories that the sweep had not reached.
But a program uses a package before those inside it, and so does a walk. So the next directory nearly always lies just below one that has been used.

## Options

A model of 2,500 directories, with storage busy for 62 s and 50 ms for each directory that is not at hand, gave these tails in seconds.

| the sweep takes first | ranks' own work is 20 s | 40 s |
|---|---|---|
| whatever comes next, depth first | 7.5 | 19.6 |
| one level below used directories | 4.5 | 14.1 |
| two levels, nearest first | 4.0 | 13.1 |
| **one level, each with its `__pycache__` (kept)** | 3.2 | 10.8 |
| all levels, likewise | 3.1 | 10.6 |

Each is charged to the nearest directory around it that has a share left, so the bounds on waste are as before.
The seeded trees number their directories in order of use. No real tree does, so nothing goes by numbers or inodes.

| | before | after |
|---|---|---|
| one node on 4 cores, 10,000 files, 1 ms from storage: seconds after storage has finished | 1.7, 1.7 | 1.0, 0.7 |
| [eight machines](compressed-items.md), with compression too: the same, for the median rank | 8.6 | 4.4 |
| there, the share that ranks have read at 68 s | 51% | 71% |

## A large directory at the start

Guessing began after three whole directories, and the sweep after eight, whatever their size. With seed 48 the third has 281 files, and ranks waited for each in turn.
A directory of software now counts once more for each 16 files. Over 100 seeds the sweep then begins after 95 files on average, not 138.
With seed 48 and storage 3 ms away, one node's ranks had used 640 files after 8 s, for 280 before.

`mixed` takes the same operations as before, and so does `import`. That took 15.5 and 11.7 s, against 11.9 and 11.2, on a crowded machine where it otherwise ranged from 11 to 14.

## Orders that show nothing

These are single runs of one node on 4 cores, with 4 ranks and 10,000 files. Storage's floor is 16 s.

| seconds | `--reorder`, 1 ms | `--shuffle`, 1 ms | `--shuffle`, 20 ms | in order, 20 ms |
|---|---|---|---|---|
| with the order above | 32.2 | 21.9 | 30.3 | 30.7, 30.9 |
| an order counts as shuffled from one late use in 64, not 16 | 28.7 | | | |
| that, and a directory in which ranks stay is fetched before the sweep **(the latter is kept)** | 28.0 | | | |
| those, and large files that were over their third of the room are loaded last **(kept)** | 24.6 | 20.3 | 28.1 | |
| twelve steps of the sweep at a time, not four | | | 27.1 | 28.6 |

One in 64 was not kept. With a late rank, `mixed` then passed for shuffled in one seed of two, and took 16,000 operations and 8.7 s for 8,200 and 4.9.
So storage still idles for the first tenth of the files in `--reorder`: until ranks come back to directories, nothing tells it from a program that samples.

Twelve steps were not kept either. On near storage they took 20.2 s for 19.7, since what is near then waits behind more that is not.

## What else failed

| one node, 20,000 files, storage at 4,000 operations a second | seconds |
|---|---|
| as it was | 24.9 |
| ranks never wait for a step that is being filled | 24.4, within the noise |
| the root lets the sweep make no queue at storage, as for named input | 42.3, with storage at 40% |

## A full `--reorder`

Only separate machines could show where it loses its time. On four of 4 cores it took 103.6 s, where the same files in order took 73.3.

| seconds, on the root's machine | |
|---|---|
| to 5 | listings |
| to 19 | storage is 17% busy, until ranks have used 1,600 files and come back to enough directories |
| to 82 | it is full. A rank's own fetch takes 40 ms and not 6, so ranks get through only a fifth of the files |
| to 96 | the ranks' own misses and reads |

A design was built against each loss, and neither was kept.

| seconds | without | with |
|---|---|---|
| **If ranks stay in each directory for six files or more on average, the rest of a small one is guessed** | | |
| one node, 10,000 files, 1 ms; directories of up to four usual stays | 23.0, 25.2 | 22.2, 23.5 |
| up to eight | | 22.9, 22.0 |
| **While ranks fetch, guesses get only what ends in 8 ms and four round trips** | | |
| that node | 24.6, 24.1 | 24.0, 23.3 |
| four slower machines, full | 111 | 149; and 91 in order |

The first gains 5%. But a program that samples its software would pay up to four or eight times its operations, and gain nothing.
The second probably fails because a fetch on busy cores takes longer than that with no queue at all, so the window closes.
