# Can one rule read ahead for every pattern, and can a small read stay small?

A random read of 4 KiB moved 1 MiB to its node, so six machines each received a whole input of which they read 2%. And a mapping that
`memcpy` went through took up to four times as long as `read`.

Mappings now match `read`. Random reads move half the bytes. They were to take three quarters of no cache's time, which holds with four ranks a node, but not with one or two.

All runs had four cores of a busy machine, for all nodes together. "Before" is caf1f8f, and "now" 7431610 or 7ba13c2. Each figure is one run.

## One rule

Each read joins a run, and each run forecasts a row of blocks at even steps. One function fetches any forecast. The parts that recognise the patterns are still separate, and
the code grew from 379 lines to 593, since it now knows strides, backward copies and slices. I weighed a map of each file's touched chunks, as Linux has, which needs no table of runs.
It was not built: sharing the budget and stopping at the ends of shards need that table anyway.

I guessed that `memcpy` broke streams by touching a block's end first. A workload that did just that was not slow. The cause is that glibc copies a whole block *backwards* when it
does not use `rep movsb` and the buffers' addresses nearly agree within a page. `GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=0x10000000` brought that about here.
Now a run may grow downwards, and joins the run that it meets.

| a C program, 2 GiB from tmpfs, one node, seconds | before | now |
|---|---|---|
| `read` | 1.56, 1.61 | 1.73 |
| touching a mapping in order | 1.58, 1.60 | 1.63 |
| `memcpy` backwards, in blocks of 256 KiB | 1.66 | 1.62 |
| 1 MiB | 6.18 | 1.62 |
| 2 MiB | 5.40 | 1.57 |
| 8 MiB | 6.02 | 1.75 |

Ranks that begin equal shards one after another looked like a stride, and other nodes' shards were fetched. So a step counts only if one thread repeats it.
On one node `strided` went from 1.37 s to 0.77, and takes 564 MB from storage where it took all 1,000.

## Slices

Pieces existed, but the root cuts each one, so a million readers would each have reached it. A slice is cut by a keeper of its chunk, which fetches the chunk if it must.
The root and storage still see only chunks, so no count of fetches changes. A keeper copies and checks only the 32 KiB blocks that it needs, but loads a whole chunk from its disk.
The root [now does the same](stream-costs.md#what-was-kept) for pieces, which serve only input that outgrows the caches.

These are `tcbench netns --machines 6 --link 1Gbit --compute` on 1 GB: seconds, and in brackets how many times the network carried the input. Storage served each byte once in every run through the cache.

| workload, ranks a node | no cache | before | the rule alone | with slices |
|---|---|---|---|---|
| `random`, 1 | 6.2 | 15.6 (5.3), at b77a97e with no `--compute` | | 10.3 (2.6) |
| `random`, 2 | 12.2 | 13.0, 13.3 (5.3) | 13.1 (5.3) | 10.4, 10.6, 11.3, 11.8 (2.6) |
| `random`, 4 | 24.3 | 13.3, 13.7 (5.4) | | 12.2, 14.3 (2.7) |
| `strided`, 2 | | 10.9 (5.2) | 10.9 (4.3) | 9.2 (2.6) |
| `input`, 2 | | 11.5 (5.3) | | 11.0 (5.2) |
| `parts`, 2 | | 9.7, 10.0 (3.3) | | 10.0, 9.6 (3.3) |
| `samples`, 2 | | 10.2 (3.2) | | 9.8 (3.1) |
| `mmap` of 62 MB, 2 | | 1.58 (0.51) | | 1.57 (0.54) |
| `memcpy` of 62 MB, 2 | | 2.01 (0.62) | | 1.87 (0.64) |

With a node paused, `random` on six local nodes took 9.7 s before and 5.8 now. `import` took 430 MB from storage before and 449 now; other changes lie between those builds too.

**What is left.** Each chunk has a keeper besides the root, so the root sends about 1 GB, which takes 8.1 s. Ranks wait on cold chunks for all of that time, and make most
of their reads afterwards. Each then costs about 0.3 ms of CPU, over four messages. The profile is flat: system calls are a quarter, the scheduler a fifth, cutting 7% and the rule 2%.
Having the root cut all slices, and run 448 MiB ahead of the keepers, took 10.9 s and more of the root's CPU. Only putting the keepers' copies off altogether would remove the 8 s.

## When a keeper is late

The reader's node then gets the whole chunk. But in a cold crowd every keeper is late. These are the slowest calls in the simulation. The crowd has 1,024 nodes and as many chunks, for which the root's link needs 10.7 s.

| give up on a slice | a keeper's link crawls, 200 nodes | crowd, 16 ranks a node | 100 ranks |
|---|---|---|---|
| no slices | 5.9 s | 12.2 s, 136 GiB moved | 11.3 s, 436 GiB |
| after 2 s | 14.0 | | |
| the same, and a slice earns a chunk's share of the budget for hedges | 6.0 | | 14.4 s, 253 GiB |
| only within that budget | 18.6 | 10.9 s, 26 GiB | |
| **after 2 s for four at a time, and after 12 s for all** | 6.0 | | 14.4 s, 71 GiB |
| never | | | 13.5 s, 18 GiB |

So the dense crowd moved a sixth of the bytes and got no error, but its slowest call was 3 s longer.
I blamed the fallbacks. In fact nodes near the top hedge their late chunks to the root, which then sends a quarter of them twice. Without those hedges a crowd of single reads
took 10.8 s in place of 13.6. They stay, since they are how a node gets past a head whose link crawls.

## A keeper cuts only what it has

Those 3 s grow with the input, and become errors in a job that had none. So a keeper that lacks the chunk now says so, and the reader's node gets the chunk by its tree, as it did before slices.
The times for `random` above were taken before this change. These cold crowds read 1,900 chunks, for which the root's link needs 20 s. Each cell has the slowest call, or the errors.

| nodes, ranks | no slices | a keeper fetches the chunk | **a keeper cuts only what it has** |
|---|---|---|---|
| 500, 8 | 19.0 s | 22.6 s | 20.6 s |
| 600, 16 | 22.0 | 361 errors | 22.2 |
| 700, 8 | 21.7 | 5 errors | 21.6 |
| 900, 8 | 23.6 | 351 errors | 21.1 |
| 1,000, 8 | 23.6 | 235 errors | 22.9 |
| 1,100, 8 | 22.9 | 633 errors | 21.7 |
| 1,024, 8, with 2,000 chunks | 22.1 | 601 errors | 2 errors |

Two smaller changes failed on that last row. Never giving up on all slices at once gave 1,001 errors, and hedging to the root only every 10 s as well gave 1,500.

The gain stays where keepers have the input, as after a hold: the slowest call of 9,600 nodes with 8 ranks each took 4 ms by slices, and 17 s by chunks. A cold crowd loses it, and moves almost as many bytes as with no slices.
