# Must scattered reads wait for the root's link to carry every chunk?

**This design was built as 3dcd9821, and then removed.** It left items on the root alone for up to 8 s, so a lost root cost 200 second fetches in place of 5, and input is to keep its copies.
On small machines it still missed the target, and was slower with 4 ranks. "Now" below means that commit.

`random` on 6 nodes at 1 Gbit/s, with 2 ranks each, is to take three quarters of no cache's 12.2 s, or 9.15. It took 9.9 to 11.0, and now takes 7.7 to 9.6. So **the target held in four runs of six**, on 8 cores with arenas of 1 GiB. It is missed on 4 cores, and on small machines.

## The limit

Ranks read 96 MB, but touch every chunk of 1 GB. By the time the last chunk has been asked for, they can have made only about 6,500 of their 24,000 reads. The root may be only so far ahead of its keepers. So the time is

    start + (input − lead) ÷ the root's link + the remaining reads

With a lead of 128 MiB the first two come to 8.5 s at the 107 MB/s that the link carries. Shorter queues could save only the last second of that. A [larger lead had gained nothing](stream-costs.md#mappings-and-scattered-reads), because a slice takes about 150 ms while copies fill the link.

| design | on 4 busy cores, where it took 12.2 s |
|---|---|
| the root cuts what keepers lack, and paces copies once it cuts 160 slices a second | 11.3, 11.2, 13.0. A full link allows only about 70, so pacing hardly began |
| it paces from the first few: one copy at a time, and one for each 64 slices | 12.3. I expected a half-idle link to serve slices well. But every rank soon asks the one node that is sending, so any copy stops them all |
| **no copy of the newest chunks, while slices flow** | 10.6 to 13.8 in five runs. The link is idle from 6.2 s on, and the rest is 20,000 round trips on crowded cores |
| keep those chunks on the root's disk, with no limit on the lead | Not built. It would save another 4 s, but a whole input could lie on the root alone |

## What was built

In a job of up to 64 nodes, a keeper that lacks a chunk passes the request for a slice to the root. While the root cuts many, a chunk on its first fetch that no node wants whole is **postponed**.
Its copies are sent when slices stop, a node asks for the chunk, 32 slices of it have been cut, 8 s have passed, or newer ones need its room. The room is at most 3/8 of the arena, within the half that may be unkept on fast links.
Every item ends with as many copies as before.

`tcbench netns --machines 6 --link 1Gbit --compute` on 8 cores, in turn. With no fault, no byte was fetched twice.

| seconds | before | now |
|---|---|---|
| `random`, 2 ranks, before the last two fixes below | 9.99, 9.92, 10.10 | 8.54, 7.73, 7.82 |
| the same as it is now, on a busier machine | 10.98 | 7.98, 9.63, 9.34 |
| 1 rank; 4 ranks | 10.09; 11.67 | 9.03; 11.83 |
| `strided` | 9.06 | 6.71 |
| `random`, with the root's cache process killed at 4 s; paused; a head's paused | 10.65; 10.97; 10.30 | 9.16; 8.80; 8.40 |

Six machines of 4 cores have arenas of 500 MiB, and were capped at 1 Gbit/s. In one run each, of the earlier form, no cache took 13.6 s, 9491830 took 14.2, and this 12.7. With 4 ranks they took 24.5, 15.8 and 17.2.

## What it costs

| simulated, at 100 MB/s unless noted | before | now |
|---|---|---|
| 6 nodes, 400 chunks, the root's machine lost at 1 s | 5.1 s; 5 chunks fetched again | 5.6 s; 200 |
| the same, paused | 6.5 s; 5 | 7.0 s; 200 |
| 64 nodes of 100 ranks, 1,900 chunks | 25.8 s, 33 errors | 23.2 s, none |
| 64 of 4, 1,000 chunks | 10.8 s; 7.7 GiB moved | 11.6 s; 3.2 |
| the same at 2.5 GB/s | 0.56 s | 0.62 |
| 6 of 2 at 2.5 GB/s | 0.74 s | 0.96 |
| 6 of 4 at 10 MB/s, 600 chunks | 72 s | 53 |

The root's own idle fetches also wait while chunks are postponed. Larger jobs are unchanged.

## What the simulation caught

- A new root asked a keeper for a slice that the keeper had asked it for. Both waited 2 s each time, and the job took 37 s. The root now asks nobody.
- The root's window grew past what its arena could shield. Fetches then polled for room in no order, and the slowest call went from 3.0 s to 8.8. It is now 3.7.
