# Can no fetched byte be dropped before it is read?

## The problem

Input that outgrows the caches should pass three times. [Debts and guesses](fetch-budget.md) only bound the waste, and a third shuffled pass failed 132 of 352 reads.
The proposal was a rule with no waste: a chunk is fetched whole only if its home has room to hold it until all of it has been read. **It was built as a trial, and lost.** Debts and guesses stay, with the gains below.

## The matrix

Both halves have 4 nodes of 4 ranks, seeded orders, and input of twice the caches unless a row says otherwise. A cell gives storage's operations in each pass, and ✗ for a pass with a failed read.

- `testbed/input/matrix` runs real processes on the stand-in. The machine had a load of 100 to 500 on 32 cores, so a single ✗ there can be starvation.
- `go test ./internal/cache/sim -run TheMatrix -matrix 32` runs on the simulated clock, under a model of the kernel's reading ahead. It counts no `stat`, and merges no read. Cells that go page by page take minutes.

Real processes, caches of 32 MiB, one run each unless there are several:

| | no cache | before | the trial | now |
|---|---|---|---|---|
| any of the 12 cells at 55% | 123 to 7,598 | 155 to 210, 0, 0 | not run | two of them: 200 and 202, 0, 0 |
| shards, `read` | 341 | 1,900, 1,468, ✗ | 666, 894, 1,026 | 1,193, 1,835, ✗ |
| shards, `mmap` | 308 | 1,846, 26,367, ✗ | 682, 910, 1,043 | not run |
| all nodes read all | 1,060 | 531, 776, 870 | 629, 862, 1,040 | not run |
| shuffled, 5 MB | 343 | 1,124, 1,476, ✗ | ✗ | 1,075, 1,388, ✗ |
| shuffled, 1.5 MB | 519 | 2,751, 4,541, ✗; and ✗ | ✗ | 2,118, 3,757, 3,306; and 2,067, 3,804, ✗ |
| shuffled, 300 kB | 945 | 7,598, 13,689, 12,485 | ✗ | 3,644, 7,276, 6,484 |
| shuffled, 110 kB | 2,529 | 17,897, 31,162, ✗ | ✗ | 9,832, 19,592, ✗ |
| shuffled, 10 kB | 27,454 | 133,248, ✗ | ✗ | not run |
| the first 16 KiB of each 300 kB | 932 | 3,546, 413, 462 | 7,487, 0, 0 | not run |
| shuffled, 64 KiB, `mmap` | 1,339 | 82,251, 193,523, ✗ | stopped | not run |

Simulated, as failed reads in the first pass that had any:

| | before | now |
|---|---|---|
| caches of 128 MiB: shards; 5 MB; 1.5 MB | 0; 5; 576 | 0; 0; 0 |
| the same, and a replica is lost in the second pass | 0; 66; 507 | 0; 7; 0 |
| the same, and the root is lost | 0; 71; 1 | 0; 10; 27 |
| caches of 32 MiB, and input of five times that | 36; 297; 10,968 | 33; 4; 0 |
| caches of 32 MiB, `mmap`: shards; 1.5 MB | 9; 9 | 0; 4 |
| caches of 32 MiB, 1.5 MB, with the call hidden from `/proc` | 130 | 14 |

## The trial (32127de0)

A chunk's first replica cut all its slices, and so knew how much of it had been read. With no room it refused, and the reader took a piece. A run of over 8 MiB still took whole chunks. There were no debts or guesses, and no look at the caller.

It won on shards, even with the root or a replica lost (simulated: 260, 482, 516). It failed every cell of whole shuffled records that was run. Some of that may be the trial's own faults, which were not traced: it counted bytes and not ranges.
But two costs belong to the rule:

- **The kernel's reading ahead cannot be turned down, only off.** With `max_readahead` at one page, the second pass over records of 1.5 MB failed. By my model of the kernel, a long `read` still runs on by up to 1 MiB.
  At none, every read of the whole mount goes page by page, software too. That one pass then took 173 s, where three had taken 15 under less load.
- **That setting is fixed when the mount begins.** So it cannot help input that the launch does not know of.

A mount cannot tell reading ahead from a read without either that or the caller's system call. So the need for `/proc/PID/syscall` stays.

## What was kept

| change | what it gained by itself |
|---|---|
| A node counts debts once its replica is 3/4 full and the job has fetched 5/6 of its room, and not only after a copy has given way. | On real processes, shards and records of 5 MB had three passes where they had failed, in one run each. The simulation showed no difference. |
| A `read` of 128 KiB or more gets no reading ahead. | Not measured alone. With all such first fetches refused, the 1.5 MB cell passed where it had failed. That was not kept: a first pass by `mmap` would go wholly by pages. |
| Pieces take 1/10 of a cache, not 1/5, before they give way to each other. | The 1.5 MB cell passed where it had failed, in one run each. |
| Single pages, which records share, have half of that to themselves. | Not measured alone. |
| The pieces of a chunk wait 2 ms, and share a request. | A first pass of 300 kB: 6,552 to 3,244. Of 110 kB: 15,740 to 9,203. With no wait they seldom met. |
| They share a probe too. | A second pass of 300 kB: 9,830 to 7,276, in builds that also differed in the first row. |
| A fetch that leaves two more needs no probe. | With `--max-fetches 10`, that pass: 4,757. |

These showed no gain, and were not kept: halves in place of a whole chunk within a long `read`; keeping a piece of 512 KiB fresh while it is read; not moving a last fetch to a node that holds a spare of it.

## What is still missed

- **Three passes are likely, but not sure.** A log of every fetch showed why. In the first second, 124 MiB of chunks came into room for 92, since ranks and loans run ahead of the news that the job is full.
  What is evicted unread takes its last fetch in the second pass, and must then be held. A lost root takes such bytes with it.
- With one fetch to spare, five passes over records of 1.5 MB had no error, and nor had three over 5 MB with the root lost. That is one run each, and is what the launch advises.
- **1.5 times the operations of no cache** is met only where nodes share what they read (508 for 1,060). With `--max-fetches 10` a second pass takes 1.9 times for 64 KiB, 3.7 for shards of 16 MiB, 4.9 for 1.5 MB and 5.0 for 300 kB.
  Each read needs a `stat` after it, which few ranks can seldom share. The stand-in's own client also reads 1 MiB ahead, which the cache may not.
