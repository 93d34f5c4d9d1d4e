# Making input's fetches last

The rule for the group `input`: only bytes that a rank asked for may spend a second or third fetch.

## What was built

- **The job says when it is full.** A keeper that is forced to give up a copy tells its front. Before that no node asks for pieces, so input that fits never meets them.
- **A node counts what it wastes** (`readahead/debt.go`). In a full job, one that seeks takes chunks as loans, and goes by pieces once 1/32 of its cache has gone unread.
  So the rule is kept only within that margin, and within a chunk and 1/32 of each run of over 8 MiB.
- **The kernel's read-ahead takes only first fetches.** The mount looks at the caller's system call to tell what it needs (`view/pieces.go`).
- **Keepers** give up pieces before older chunks. Last fetches beyond half of a cache take turns, once the job has more of them than room.
- **The root** paces readers by the smallest node's real room, by a third of that in a last pass, and after an election by the order of the ledger's grants.

`TestInputIsFetchedOnceIfItFitsAndCanBeReadThreeTimesIfNot` is the seeded matrix: three orders, five shapes of record and file, and 58% or 200% of the caches.
It has no kernel, so no `mmap` and no unaligned record. Uneven caches and a lost root have tests beside it, and full disks only their case.

## What it costs

One run each, on a busy machine. The first two are `tcbench local --nodes 8 --ranks 4 --workload parts,random --method live --cache-size 64MiB`, against 3cbe8d6.
The others are a tester's (a model's), against ee62eeb2, with 192 MiB of input and 4 caches of 32 MiB.

| | before | after |
|---|---|---|
| small shards | 8 s, 1,526 operations | 17 s, 18,289 |
| random reads | 59 s, 74,591 | 65 s, 91,626 |
| a first shuffled pass by `mmap` | 17 s, 10,062 | 127 s, 49,571 |
| three passes in reverse | 10 s | 100 s |

The limits are shares of a node's cache, so small caches should pay most. Caches of real size, and the stack, were not measured.

## What did not work

- One limit on all unread chunks, growing with all that was read. Some of it was always left for the third pass, which then lost a few chunks.
- One limit shared by seeks and windows. One shard's overshoot sent the next shard's start by pieces, and their common chunk was fetched twice.
- Going by a run's whole length. Records of different passes joined into one long run.
