# Why does a first `import` take almost three times a warm run?

Its 12,900 operations take storage 6.5 s. On 4 cores with 4 ranks it took 12 to 13 s, where a warm run took 4.5 to 5.5.

The 32-core virtual machine's speed moved by a third from run to run. So "ratio" below is the launch's time over a quarter of Python's own CPU time in that launch. A warm run gives 0.8 to 1.0.

## Ranks waited behind guesses

The follower of imports kept 32 fetches under way, so each call queued for 8 ms, and a fetch for 25. Nothing foresees the page faults of a library's initializers, or an import under an `if`.
Those 470 fetches took the ranks 3.5 s, and torch's libraries were not loaded until 4.8 s.

| with `--no-remember`, two runs each | seconds that ranks waited |
|---|---|
| 32 at a time | 3.8, 3.4 |
| the root lets only 3 guesses be at storage | 2.6, 2.4 |
| a window that shrinks a little for each late answer (one run) | 3.0 |
| 8 at a time | 2.3, 2.2 |
| 4 at a time | 1.7, 1.8 |

A limit at the root does less, since its queue is first come, first served. On the node, what follows from the ranks' latest move still goes first.

[A fixed 4 cannot fill far storage](any-order.md#a-first-import). But the follower need not fill storage, only stay ahead of Python, which uses about 1,500 names a second. By Little's law that takes 1,500 times the time of one fetch.
The planner times storage anyway, so the job's description now has that round trip. It gives 5 followers on near storage, and 30 at 5 ms. Larger jobs get more, for their hops.

| with `--no-remember` | before | after |
|---|---|---|
| ratio, near storage | 2.28, 2.33, 2.25 | 2.09, 2.08, 2.06 |
| seconds, 5 ms away | 17.3 | 17.2 |

The right column has two smaller changes, which were measured only in profiles. Scans of `/proc` for ranks now take at most a fiftieth of the time: the sampler went from 0.44 CPU seconds to 0.21, among thousands of processes.
A fetch's stack grows in one step. That took a second launch's share from 0.26 to 0.09 with the new prover, and left a first launch's at 0.34.

## What is left

**The target of 1.8 is missed.** With the memory being written the ratio is 2.13 to 2.22, from 2.26 to 2.32, and without it 1.96. The launch is now bound by its cores, and **with default flags the gain in seconds is within the noise**:
in five pairs adc8a08 took 14.1, 13.6, 13.9, 13.3 and 13.7 s, and this code 14.1, 13.4, 11.4, 13.7 and 13.6.

| CPU seconds of one launch of 13.7 s | |
|---|---|
| Python | 24.6 |
| the stand-in's client and server | 5.6 |
| compressing and writing the memory | 5.8 |
| the rest of the cache process: calls to storage 1.5, the arena's first touch and copies 1.0, Go's runtime 1.5 | 6.7 |
| the front and the warmer | 5.3 |
| idle, between the start and the end | 5 |

Compressing could use those idle seconds if it ran at the lowest priority. That needs a process of its own, since the collector waits for every thread of one. It was not built, and should gain about a second.

Two kinds of guess were reckoned from the log and not built. Fetching the chunks after two that a library has faulted in a row would spare 35 waits of 6 ms, and waste 10 chunks.
Following conditional imports [foresees 68 more names for 3,500 wasted](prefetch.md#which-modules-come-next).

No operation could be saved. A source takes one, its compiled file three, and a directory three, and [each is needed for the proof](snapshot-proof.md).

## By the README's line

These are `treecache run -- srun python train.py` on one Slurm node of 4 cores, with a cache of 4 GiB. They include Slurm's steps, the memory's last writes and the cache's end, and storage's bytes are not computed.

| seconds, two runs | adc8a08 | now |
|---|---|---|
| warm, with no cache | 5.0, 5.8 | |
| first launch | 14.2, 15.0 | 14.0, 13.3 |
| second launch | 8.4, 9.1 | 8.6, 9.4 |

So that line shows no gain in a second launch, within a noise of about a second.

## A wrong guess

I expected the waits to be the loss. Halving them gained a tenth, because ranks that no longer wait compete with the fetches for the same cores.
