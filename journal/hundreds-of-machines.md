# What did the new core show on 250 machines?

The figures are in `docs/figures.md` as it was at 4be865c. We wanted 256 machines or more. Of 266 that were asked for, 234 started, so the largest job had 250
with the 16 from before. 9,750 nodes ran on those, ten to a core, and not on 1,000 machines.

| runs | commit |
|---|---|
| one node: `import`, 8 GiB; machines: first and second launch of `stack` | 494b5f1 |
| machines: `import`, faults, sharded input, `stack` from a snapshot on 250 (and 33 s on 16), staging on 250 | 9f20e8e |
| 9,750 and 117 nodes with no fault | bdae65b |
| 16 machines: the other rows of `stack` | 065ec12 |
| one node: `stack` from a snapshot, staged and warm; 200 GB | 4b82418 |
| one node: direct `import` | e711806 |
| one node: second launch of `stack`, and no user namespaces | see [dense-launches](dense-launches.md) |
| 8 machines stream 4 GB | c72906d |

## Against the earlier commits

In turn on one quiet machine, as an ordinary user:

| | the baseline, 75990da | edae2e4 | 494b5f1 |
|---|---|---|---|
| `import`, 28 ranks, first launch | | 8.63, 8.67, 8.68 | 7.70, 7.70, 7.66 |
| second launch | | the same | 5.91, 5.38, 5.41 |
| saved snapshot | | 4.52, 4.40, 4.40 | 4.75, 4.66, 4.24 |
| small `stack`, 8 nodes of 4 ranks | 7.79, 8.00, 8.06 | 4.35, 4.29, 4.30 | 4.41, 4.44, 4.50 |
| 8 GiB on 4 nodes, 1 and 8 ranks, one run each | | 19.4, 37.0 | 6.9, 8.8 |

Runs on a busy host gave edae2e4 13.7 to 43 s and 24 to 33 s for the last row, and e711806 9.9 to 10.7 and 13.7 to 14.3.
On 8 machines 4 GB took edae2e4 29.4 s, against 18.1 and 19.4. On 16 nodes of one rank, small `stack` was 13% slower at c5edf8a
(5.15 to 5.55 s against 4.58 to 4.71).

## Sharded input, first failure: the pager asked for too much

512 ranks on 16 machines read their parts of 200 GB. After 75 s, 471 of them got EIO, with no fault and with the root sending 400 MB/s all along.
No rank's call had taken over 19 s, so the requests that reached 25 s were someone else's.

They were the pager's. Its reads hold pages that a rank may come to wait for, so they are as urgent as a rank's. Its lead grows to 18 MiB once a
stream has run for 64 MiB. For 512 streams that is 9 GB, or 23 s of the root's link, and they got there after 32 GB, which is when the
errors began. My first guess was that the caches had just filled, since that happens at about the same moment.

| option | why not, or why |
|---|---|
| share one lead among a node's streams | 9,600 nodes with a stream each would still ask for 170 GB. |
| make the pager's reads less urgent | A rank that waits for such a page is unseen, and could starve. |
| **read ahead only what has reached the node** | The pager then adds no traffic at all. Fetching ahead stays with the view, which is not urgent. |

With that (9f20e8e), the same ranks read 60 GB in 145 s with no error, and a slowest call of 2.7 s. The 200 GB was not repeated on 16.

## Sharded input, second failure: not understood

60,580 ranks on 233 machines were held while the input was fetched, each chunk once. They were released at 409 s, and 9,249 got EIO; the median node's
slowest call was the deadline. Four nodes had a call of 30.5 to 39.9 s, with 260 ranks starting on 4 cores. It was one run, and is not mended. Two guesses, neither tested:

- Ranks are released when *storage* can give the rest in half the deadline. Here the root's link was the limit, at a quarter of storage's rate.
- A chunk that lies on its keepers is still asked for through its tree first, and the keepers must read it from their disks.

## Launches that stay on FUSE

Full `stack` with 4 ranks on 4 cores takes 164 s at first and 159 s remembered, though storage needs only 67 and 23. On 233 machines the second launch
was the slower one, and one machine had not finished at 200 s. From a snapshot, which is unpacked, it takes 33 s. So remembering saves storage two thirds of its
operations and saves these ranks nothing; unpacking a remembered tree is the next thing to build.

At 065ec12, before [directory warming came back](dense-launches.md), the second launch on the same 16 took 119 s, and the first had not quite finished at 150.
Warming may cost more than it gives where ranks already fill the cores, or the hosts had grown slower. There is one run of each.

## What scaled

Storage's operations were level from 117 nodes to 9,750. The median rank took 1.2 times as long live and 1.5 from a snapshot, but the slowest took 1.5 and 2.1
times, against a target of 1.3. From 16 machines to 250, `import` took 1.4 times as long by each method, and squashfs round a ring 1.6. That is the slowest of more
machines, and two more levels of tree. No fault added more than 0.3 s, which is within the noise between runs.

The only reading of CPU from outside under load was during the first launches of `stack`: 63% on the median machine, and 99 and 94% on the two roots.
