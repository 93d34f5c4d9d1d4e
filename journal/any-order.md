# How can a first launch keep storage busy in any order?

A node swept a tree only after ranks had used eight directories whole. In a shuffled order that happens near the end, so each file cost a rank three trips.
With storage 20 ms away, that was slower than no cache.

Figures are single runs on four cores of a busy machine, with `--compute`. Storage serves 2,000 operations a second. "Before" is e94d678.

## One sweep

Listing ahead and sweeping files were two walks, each with its own queue and bounds. They are now one walk, of two kinds. A tree has a budget for each kind, and a directory's share of it
goes by the uses below it that lie outside its busiest subdirectory. So one environment earns nothing for its neighbours on a mount point. The walk no longer waits for a listing before it goes on.

The next names of a directory, and reading on into the next large file, are still rules of their own. They are urgent, and the sweep is not.

## What shows that ranks will use everything

They come back to directories that they had left. But so do four ranks of `mixed`, which use under a quarter of the tree.

| seconds | `--shuffle`, 20 ms, 2,000 files | `--reorder`, 1 ms, 6,000 files | `mixed`, 4 ranks, 10,000 files | its operations |
|---|---|---|---|---|
| before | 34.1 | 28.3 | 4.37 | 8,219 |
| count all uses after a return; 16 uses elsewhere are an absence | 9.8 | 12.4 | 6.23 | 11,825 |
| count only the returns | 9.8 | 28.2 | 4.35 | 8,218 |
| **count all, but an absence is also a quarter of all uses so far (kept)** | 9.8 | 12.8 | 4.36 | 8,216 |

Sweeping for every program was not built: it could cost a short import five times its operations.

## Each further change

| change | case | without | with |
|---|---|---|---|
| symlinks count as files | `view`, 1 ms | 14.2 | 7.7 |
| a shuffled order earns 8 guesses a use, not 4 | the first column above | 9.8 | 8.3 |
| that, and large files get a third of the sweep's room | `--shuffle`, 20 ms, 10,000 files of 1.5 GB, one cache of 3.3 GB | 84.2 | 36.2 |
| the same | the same with a cache of 12 GB | 30.9 | 29.4 |

On crowded cores, the rule for large files alone took the third row from 124 s to 72. I had expected the lead to be the limit. But in a shuffled order a guess stays unused for
half of the launch, so room runs out first. Before that rule, the full `stack` on one node had not ended after 200 s, and it was not run again.

The last row is 1.8 times storage's time, so **the target of 1.2 is missed there**. Five seconds pass before the sweep begins, and the last six go on the large files that it left.
In order and on near storage, the full `stack` on one node took 72.2 and 75.9 s, for 66.4 s of operations.

| operations | before | now |
|---|---|---|
| `mixed` on 4 nodes; as an array | 1,763; 4,918 | 1,762; 4,916 |
| `walk` | 6,204 | 6,204 |
| `import pandas`; with `--software` naming the mount point | 3,880; 3,566 | 3,853; 3,523 |

The price is paid by a program that samples its software at random and stops: it may cost nine times the files that it uses. R and Julia were not measured.

## A first import

`import` takes 9.9 s, and 3.5 warm. Its 12,900 operations take 6.5 s, so no order of fetches reaches 1.8 times a warm run.

A log of each wait showed storage full of guessed modules for 5.5 s. Meanwhile each fetch that nothing foresees, mostly page faults in large libraries and imports under an `if`, took
about 20 ms behind them. The rank waited 4.7 s in 481 fetches, and did most of its own work after storage had finished.

| seconds | near storage | 5 ms away |
|---|---|---|
| **32 guesses at a time (kept)** | 9.9, 10.0, 10.2, 10.3 | 14.7 |
| 8; 4 | 9.1; 8.3 | |
| the root lets no guessed lookup queue, as for named input | 8.5 | |
| that, but only beside ranks' own fetches, outside a sweep, and from four calls on | 10.2, 9.9 | 19.3 |

A fixed 4 cannot fill far storage, and the third row would let the sweep starve more urgent guesses. The last row, and a variant of it, gained 6 to 8% in three runs each without `--compute`. That does not pay for
its loss on far storage, and 05b2ac0 removed both. The root's window seems to swing, since waits ran from 7 to 45 ms. One that held a steady short queue should gain up to 1.6 s.

## What a far launch still loses

With `--shuffle`, 20 ms and 10,000 files on one node, ranks waited 3.6 s of the launch's last six for large files that had found no room. Two remedies were built.
Loading those after the small ones took 27.7 s, and [is kept](sweep-order.md#orders-that-show-nothing). Loading each as ranks made room for it took 27.2, with 1.2 s of such waits, and was dropped as no different.
Before them it was 28.3, for a floor of 16.0. **That is still 1.7 times.**

| seconds | |
|---|---|
| 16.6 | the operations |
| 1.4 | planning and the start, one round trip after another |
| 2.3 | storage idles until ranks have come back to enough directories |
| about 2 | it runs at 90%, between steps and in the window's drains |
| about 4 | ranks work after storage has finished. In a shuffled order they wait for something until nearly all has come |

Sweeping on half the evidence would gain a second, and make it likelier that a program which samples its software pays nine times over. It was not built.
