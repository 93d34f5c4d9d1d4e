# How can a snapshot's first launch search and fill at once?

With no trace, the full `stack` took 1.7 times a later launch on eight small machines. The target is 1.25, and **it is not shown to be met**: the one run of today's sweep gave 1.23, and eleven runs of its variants gave 1.15 to 1.7.
Only separate machines can say what an order or a window of the sweep gains where links and fresh memory cost CPU. One sitting had four of them, and another eight.

Machines are virtual, with 4 cores and 4 ranks, and their links use those cores. Equal runs moved by 15%, and by more on the slowest machine. Local runs had 4 cores of a busy machine, which moved them by 20%.

## Where the time went

A log for each second, and a trace of the scheduler, gave this.

- **The 20 ms of a directory are mostly waits for a core.** While the sweep ran on one machine, the first rank ran for 15% of the time. It waited 25% for a core, 20% for pages, and 40% for the reader and for fills, whose threads wait for cores too.
  On eight machines, a pack that it demands also takes 50 to 150 ms behind the sweep's.
- **A gate could end the sweep.** Followers look a gate's file up again, which counted as a file that ranks find and do not read. After a few in a row, the sweep passed over the rest of the tree without loading it.
  Only the cold files outweighed that. With fewer of those, one machine in a run would take 38 to 57 s. Live launches had the same fault.
- **One file in 64 was left cold**, to show whether ranks still read. The sweep is over before they come to most of those. Each one's pack then came back from disk, in 1.5 ms here and about 5 on the small machines.
- **The chain is near its floor.** With the page cache full, a miss and its share of reading take 25 to 35 µs. Of 28 µs with bound ranks and tiny files, 4 are the front's own code, and a local disk's miss takes 15.

## What was kept

| change | gain |
|---|---|
| a gate's second lookup counts for nothing | with few cold files, on four machines: 29.7 to 57.1 s in five variants, and then 25.0 to 28.5 in eight runs |
| a snapshot's sweep leaves no file cold | the first rank waited for about 35 ms of each second here, and now for under 5. Not timed alone |
| the reader leaves a held follower to a worker, and stays on its core | the reader moves about 65 times a second, and not 170; within the noise in time |
| a snapshot has live software's rule for a shuffled order, and none of its own | `--reorder`, a quarter of the stack: 9.8 and 9.0 s to 7.2 and 8.3, while the sweep went near the ranks first. `--shuffle` and `mixed` are within the noise |

The last has a price: a program that samples a snapshot at random may have eight times its files decoded. The real `import` starts no sweep.

| eight machines, the full stack | the slowest rank | the median rank |
|---|---|---|
| adc8a08 | 34.4, 36.8 | 32.3, 34.6 |
| **these changes, with the sweep in the snapshot's order (kept)** | 27.0 | 25.6 |
| that, with twice the steps and three times the window | 37.2, 29.1 | 25.3, 23.9 |
| [just below used directories first](sweep-order.md) | 33.4, 30.1 | 29.5, 27.0 |
| that, with the wider window | 26.7, 30.4, 32.2 | 24.2, 28.3, 24.0 |
| that, twice as wide again | 33.0 | 26.2 |
| the wider window, and pages are dropped 500 files behind the first rank | 25.4 | 23.9 |
| that, and nothing is swept but what lies just below used directories | 32.7, 31.8 | 28.8, 26.8 |
| a later launch | 22.1, 21.8 | 20.3, 20.2 |

Sweeping near the ranks does remove nearly all their waits for packs: they are 40% of their way when it ends, and not 15 to 25%. But the fill then takes as much longer. It was in aaa0209, and was taken out again.
In the later runs one machine was only 66 to 82% busy, and set the time. Staging and the yardstick were not run in this sitting.

## Why overlap gains so little

I expected the sum of the two phases to fall to the longer one. But the first phase already fills the cores, and a lower priority for the fill only made both slower together. Perhaps four virtual cores are two real ones. I did not check that.

| trial, one run each | one machine; unchanged 23.5 to 27.5 | four machines; unchanged 25.0 to 28.5 |
|---|---|---|
| fillers at nice 19, or in the idle class | 23.5; 22.5 | 28.5 |
| fillers have a slice of 100 ms | 28.4 | |
| they yield after each frame, with a slice of 0.1 ms | 25.6 | 26.9 |
| the front and the cache process keep off the first rank's core | 25.2 | 26.2, 25.9 |

| a quarter of the stack; three runs | seconds |
|---|---|
| unchanged | 6.0, 6.2, 6.8 |
| the runtime never preempts a spinner | 6.5, 6.2, 6.8 |
| the warmer's lookups do not end a search, nor does a pause of under 20 ms | 6.1, 7.2, 7.0 |
| `--shuffle`, unchanged | 6.7, 7.3, 7.5 |
| that, with all cores kept awake while several ranks search | 5.7, 7.4, 7.1, for half as much CPU again |

## What was only weighed

| idea | why not |
|---|---|
| foresee a search's next misses | The loader tries one name in each directory of its path, which could be foreseen. The stack's names and directories never repeat, so no general rule helps it. |
| pass the leading node's trace on as it grows | The leader still makes a first launch, so equal machines gain nothing. Here the fastest was 3 to 14 s ahead, so it is the largest gain left. It needs a way to publish an item from any node. |
| reuse pages with no trace | One run gained about 1 s. Nothing shows whether ranks will come back for them. |
| warm the names of foreseen imports | It might save 0.6 s, but the trace would then record guesses, and not what ranks used. |

## Other shapes

One node of 4 cores, a quarter of the stack, and a new seed. Each cell is a first launch and a later one, from single runs taken in turn.
Rows with two pairs, and that of 64 ranks, are of today's sweep. In the others it still went near the ranks first. Later launches have other changes of that day too.

| seconds | adc8a08 | with these changes | staging |
|---|---|---|---|
| `stack` | 6.5, 4.5 | 6.5, 3.5 | 4.1 |
| `--shuffle` | 7.4, 5.6 | 6.6, 4.9 | 3.8 |
| `--reorder` | 9.4, 6.7; 9.4, 6.3 | 6.8, 6.2; 5.8, 4.3 | 4.4 |
| `--late 2s` | 6.6, 4.3 | 6.0, 3.9 | 5.3 |
| `--bind` | 5.6, 4.6 | 5.4, 4.5 | 3.6 |
| `--cores 2` | 8.7, 8.1; 9.5, 7.4 | 8.0, 7.2; 8.2, 7.6 | 6.0 |
| `--foreign` | 6.2, 3.8 | 6.2, 3.9 | 4.1 |
| `view` | 7.9, 4.9 | 7.9, 5.0 | 4.4 |
| `mixed` | 2.8, 2.1 | 2.5, 2.3 | 2.1 |
| `walk` | 2.2, 1.2 | 2.3, 0.9 | 1.9 |
| 64 ranks on 16 cores | 11.9, 9.6 | 11.0, 8.5 | 4.8 |
| 400,000 files of 1 GB, two misses each | 73, 54 | about 74 and 54, by the front's log | 31, in another sitting |

So one machine shows little gain, and 64 ranks and 400,000 files are now furthest behind staging. Two earlier pairs had a later `--cores 2` slower by 0.5 and 1.2 s.
With an interior node's cache process killed or paused, four nodes took 3.6 and 3.9 s for 4,000 files, with no error and no second fetch.

Earning a trace's steps by any use in a shuffled order, and not only at gates, changed nothing: 6.6 and 6.0 s against 6.8 and 6.0.

A first `import` took 7.9 and 8.1 s, a later one 5.6, and a warm run 4.9. Of the 3 s, 0.4 is the start, and 1 is the node's 4 CPU seconds. The rest is idle cores, while all ranks wait for 170 packs, 2,000 reads and 5,300 lookups, one after another.
