# What does a small machine pay that one large machine hides?

[The profile](stack-profile.md) on four cores of one large machine gave 12.6 s for a later launch from a snapshot. Separate machines of four cores had given 35.
The large machine has no links, and its memory has been touched before. So only separate machines can say where the rest goes, and whether the node's gains carry over.
Four machines and one for storage are the fewest in which a node both receives and forwards.

## Why are cores idle, and what would reusing pages gain?

At 059a3f7 the machines were idle for a fifth of a later launch, and the first touch of fresh pages took another fifth. Neither shows on the large machine.
So the next run varies the fill's workers, steps and window, and tries dropping pages behind the ranks.

All runs are the full stack with 4 unbound ranks, on four machines of 4 cores and one for storage. The machines are virtual, their links use their cores, and their speed moved by 15% between equal runs.

| seconds | a snapshot's first launch | a later launch | staging | the yardstick, on the slowest machine |
|---|---|---|---|---|
| 059a3f7; links allow 7.2, and a warm run takes 6.0 | 35.5 | 26.7 | 26.5 | |
| caf1f8f, on other machines | 35.1, 38.2, 33.3 | 23.1, 23.1, 21.0 | 24.0, 22.8, 17.4 | 12.1 with misses known, 13.5 without |

**So a later launch is level with staging, and not twice as fast.** It takes 1.8 times the yardstick. One machine set each time, and the other three took 16.8 to 19.6 s. A node used 31 to 39 CPU seconds without its ranks.

### A later launch

While ranks ran, cores were only 10% idle. The rest of that fifth was the wait for the slowest machine, and unmounting. The slowest machine's 21 s were these CPU seconds:

| | |
|---|---|
| the ranks | 20.3 |
| the first touch of the page cache's pages, which a virtual machine pays to its host | 14.6 |
| 480,000 lookups: the warmer, and the reader | 5.4 and 4.3 |
| the cache process | 8.0 |
| the machine's tunnels | about 6 |
| decoding zstd | 4.4 |
| the rest of storing pages | 4.4 |
| the rest of the front | 4.1 |

Staging was not profiled, but it has no such lookups, and needs the rest in some form. The ranks, the first touch, the tunnels and decoding alone fill four cores for 11 s, which is half of staging's time. So no design that puts 6 GB into fresh memory can reach that here.

| trial, one run each | slowest | the four nodes' CPU seconds |
|---|---|---|
| unchanged: the machines' first run; another; two profiled | 25.8; 20.6; 21.5, 21.9 | 27 to 52 |
| four fillers | 20.1 | 28 to 37 |
| 20 steps at a time, and three times the window | 19.6 | 30 to 36 |
| that, with six fillers | 21.2 | 35 to 40 |
| 32 lanes and the reader in the batch class | 19.3 | 26 to 38 |
| pages are dropped 24 steps behind the ranks, and so used again | 18.9 | 23 to 30 |

Only the last lies clearly outside the noise in CPU time, and it gains about 2 s. It was not kept. A second step, a late rank or a forked worker would have to decode everything again,
and a machine that is not virtual pays nothing for a first touch.

### A first launch

It is two phases that overlap badly. For 15 s the sweep fills the page cache, while ranks get a quarter of their way, since each directory that it has not reached costs them about 20 ms. Then the chain of misses takes 14 s on one core.

| trial | slowest |
|---|---|
| unchanged | 30.4, 31.9, 31.3, 29.8 |
| no spinners | 35.6 |
| three times the sweep's window | 29.7, 33.9 |
| the sweep has two cores | 38.5 |
| the whole snapshot is fetched at once, ahead of the sweep | 29.5, 29.6, 27.6 |
| that, and fillers keep off the first rank's core | 30.7, 29.4 |
| that, and the sweep's fillers have a lower priority | 28.2, 31.8 |

Fetching the whole snapshot gains about 6%. It would be one more mechanism, with its own bound on waste, and was not built. Only the order of use would remove the first phase, and that takes a trace.
