# Why input gets half of a capped link

On 8 namespaces with 1 Gbit/s links, 1 GB took about 18 s, where a staged chain takes 8.9 s. One cause is fixed, which leaves 14 s.

## What the counters show

No link is full on average, and none of those sampled dropped a packet. The root sent 156 MB to the next node on
the keepers' ring while it sent about 97 MB to each other head. That node had taken 76 items straight from keepers,
with no eviction in the job. They are spare copies. The first keeper offers one before the tree has brought the
chunk, and it is then sent as urgent, ahead of that link's stripe. A reader in order waits for the slowest stripe.

## Trials

On a quiet machine, 8 namespaces:

| | 16 files | one file | its slowest call |
|---|---|---|---|
| as it is | 17.90, 18.22, 18.54 | 21.96 | 11.92 |
| no keepers at all, as a bound | 14.49 | | |
| the second keeper first gets up to 2 s to fetch the chunk through the tree | | 10.95, 12.32, 20.47 | 0.58, 0.45, 7.13 |

The last row was kept (3f3e503), though one run in three still stalled. With it, 16 files take 13.44 to 14.41 s,
which is the bound with no keepers. Peeks for spares are still urgent. What is left to try is reading ahead into
the next file, and forwarding pieces smaller than 1 MiB.

At a load average near 90, with 16 files, these all took 16.4 to 20.1 s: fan-out 1, 2, 3 and 8; 128 storage calls;
a read-ahead of 192 MiB; storage computed at the root; no keepers. So that sitting separates nothing.

## A wrong guess

I blamed the ends of files, where read-ahead starts again. One file was slower than sixteen. The ends may still
be what is left with no keepers.
