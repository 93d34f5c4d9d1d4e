# What do the second set of gains come to on separate machines?

Reused pages, compressed items, proofs as bits, the sweep's order, and the changes to streams and shards were each timed alone, on different machines.
They share cores and links, so only one build on separate small machines can say what they come to together, beside the limits, the yardstick and staging.
Eight machines run the stack and eight the input, as the targets ask. Sixteen run the whole 200 GB, which outgrows their caches and has not been run since the root was rebuilt. Each group has one more for storage.

## What they gave

[The figures](../docs/figures.md) have each run, at f048887. The earlier column is [of other machines](eight-machines.md), where staging took 18.1 s against 17.4 here.

| | target | d28a1fb | f048887 |
|---|---|---|---|
| a later launch from a snapshot, over staging | 0.5 | 1.28: 23.1 s | 1.03: 17.8 s |
| a snapshot's first launch, over a later one | 1.25 | 1.68: 38.9 s | 1.41: 25.1 s |
| second launch | 27 s | 34.8 | 30.3 |
| first launch | 77 s | 91.9 | **75.0** |
| a node's CPU in a later launch | 35 s | 40 | **31** |
| the stack and 16 GB in shards, over the root's link | 1.2 | 3.3: 60.9 s | 3.1: 53.3 s |
| the stack and 200 GB, on 16 machines | 1.2 | 1.8 at an older commit: 418 s | 1.9: 346 s |
| shards alone; their traffic | 1.2; 2.2 | 1.63: 32.3 s; 2.13 | 1.8: 24.2 s; **2.12** |
| input that every rank reads; its CPU seconds a GB | 1.15; 3 | 1.32; 3.5 | 1.45; 3.1 to 3.5 |

A later launch has two other measures. It takes 3.4 times the links' limit, where 1.15 would do. And 1.25 times the yardstick plus 2 s would do.

| the yardstick, after the other runs | slowest machine in each round | allows | 17.8 s is |
|---|---|---|---|
| misses unknown, which is its default | 18.1, 14.5, 13.6 | 20.1 | within that |
| misses known, as they are in a later launch | 11.4, 9.3, 9.2 | 13.6 | 1.3 times that |

The second row is the like-for-like one, so I do not count the target as met.

## Input did not gain

These machines' links were faster, so shards took fewer seconds at a worse ratio. Later in the sitting the two builds took turns on them: adc8a08 took 29.6 and 28.2 s, and f048887 32.5 and 27.2. Both had a slowest call of 2 s.
The root's limit itself moved between 13 and 29 s within ten minutes, so one ratio says little.

With 200 GB the first root's machine was 76% busy and the others 30%. It sent only 167 and 156 GB, and the job made 3,400 operations from other machines, so the root probably changed once its own ranks were done. That was not traced, and [one root gives such counts too](root-machine.md#the-trace).
Ranks had their stack after 74 and 67 s, where it takes 25 alone. Nothing was fetched twice, and the slowest call took 2.4 s.

**So the root's cores set the whole launch on such machines**, while fifteen others idle. [Its profile](root-bulk-path.md) has the tunnel, the cipher and the sockets as the largest parts.

## Slips

The first run of 200 GB met `tcbench`'s default limit of five minutes. One of the three runs in step was lost with its machine before I had read it. A first launch's memory was not measured again, and was [1.31 to 1.43 times the stack](compressed-items.md) on the way here.
