# Why did a second launch make 9% more operations?

Commit 8d574cb stopped remembering listings, since [a union of directories changes names with no stamp](bugs/operator-memory-hides-new-file-in-union.md).
A directory then cost three operations and not one: its lookup, its listing, and the stat that proves the listing.

| option | verdict |
|---|---|
| remember listings again, except on unions | An export hides that it is one. Not built |
| the same, on Lustre and GPFS only | The stand-in cannot test that. Not built |
| **list anew, but leave the stat out if names and stamps are those that an earlier launch proved (kept)** | It wins back half |

That proves as much as the stat. The lookup came after the instant, and found the stamps with which these very names were once proved. Where stamps miss a change, the stat missed it too, and the names are still the fresh ones.
The root keeps a hash of each listing in a file beside the program's trace, and no other node reads that.

| operations | before | after |
|---|---|---|
| full `stack` on four machines | 50,080 | 47,510 |
| `import` | 6,990 | 6,270 |

The other half is the listing itself, which a right answer needs.

## On separate machines

One machine has neither links that cost CPU nor a memory of its own to count. So only separate ones could say what fewer operations gain, and how much memory a first launch adds.
These are four of 4 cores with 4 ranks, and one for storage, with `--size full --compute --seed 47`. The targets ask for eight.

| second launch, seconds | 9491830 | this change alone | with [the scribe's changes](first-import-cpu.md) and other work, on other machines |
|---|---|---|---|
| slowest rank | 30.2, 29.2 | 27.7, 28.1; 29.4 under a profiler | 26.6, 26.2, 26.5 |
| median rank | 26.2, 26.5 | 27.4, 25.0; 25.9 | 25.8, 25.6, 25.1 |

In the first sitting one machine was always last, and 90% busy from the fourth second on. Until then it had little to do, since the ranks' first misses need nearly every listing.

| memory that a first launch adds to a machine, over the stack's 5,722 MiB | before | after, in two sittings |
|---|---|---|
| most machines | 1.22 | 1.19 to 1.22 |
| the scribe's | 1.27 | 1.23, 1.24 |
| the root's | 1.33 | 1.31 |

That is the fall in free memory on a fresh machine. [Earlier figures](compressed-items.md#does-it-hold-in-three-runs) also counted the 0.07 that was in use beforehand.
The scribe had left the last 64 MiB of each segment in the page cache, and now drops them. The root's machine has about 0.09 of anonymous memory that is not the node's, most likely the stand-in's client.

The first launch took 82.5 and 74.4 s in the last sitting, and 9491830 then took 75.6. The slow run was those machines' first, and storage ran at 70% for its first 26 s. I did not find out why.

## With the root lost

Four nodes on 4 cores ran a second launch of 4,000 files. With the root killed after a second, f21ddcd1 took 6.4 and 6.1 s, and 9491830 took 5.9 and 5.5. The newer build has other work too, and the difference was not traced.
No run had an error, nor did those with the root paused.

## Counted again, and kept

They were to be deleted unless they saved over 2%. At cd7e67d5, `tcbench local --workload stack --nodes 4 --ranks 1 --storage-latency 2ms --method remembered` made 2,724, 2,872 and 2,767 operations.
With every listing followed by its stat it made 2,875, 2,925 and 2,886. The means differ by 3.7%, so they stay.
