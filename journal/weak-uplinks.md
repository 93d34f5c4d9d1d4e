# What do very uneven uplinks cost?

**The changes below were built and measured, and are not yet in the product.**

With `--uneven 8`, [a stream took 2.6 to 2.9 times its limit](busy-disk.md#left-very-uneven-uplinks), and three runs of six fetched something twice.
Runs here are `tcbench netns --machines 8 --link 500Mbit --uneven 8 --ranks 4 --bytes 1500MB --compute` on four cores. Uplinks are 7 to 59 MB/s.

## Second fetches

Five runs of the old build did not repeat one. But their logs showed the step before it: the root gave up on a holder that had stepped back and was still sending. The simulation showed that cause and two more.

| cause | now | simulated |
|---|---|---|
| The root gave such a holder 2 s | 4 s, or 8 while chunks keep coming from it. It is asked last, and so not for what others have | 13 second fetches to 0; 13 again if it is not asked last |
| Each time it stepped back, about every 3 s, peers hung up on what was half sent | once in 10 s | slowest call 9.3 to 7.2 s |
| It was offered no copies, so input that fitted 60% of the caches lost chunks | It takes what no other has room for, while the job fits and its downlink keeps up | caches of 1 GiB: 424 lost to 113 |
| Copies waited 20 s behind ranks' reads, and a full root then kept them by force | It waits up to 60 s, while the job fits and other copies are confirmed | 113 to 0 |

A fixed limit on what such a node may have on its way failed: with 16 MiB it lost 325. The limit is now eight times what it received in the last second or two.
I blamed that limit for the last 113 as well, and a remembered peak changed nothing.

## Speed

I expected weak keepers to pace the job, and meant to ask the least loaded first. That was not built. The simulation showed weak uplinks full throughout, and a head must send its stripe once, which alone takes longer than the root's link needs for shards.

| design | outcome |
|---|---|
| relays count old backlog 8 or 31 times | simulated stream on 8 nodes: 67 to 78 s against 70; on 32: 58 to 78 against 90; shards level. Erratic, and left out |
| **a node steps back if two peers send five times what it does, and is then named as no relay** | below, together with the first two rows above |

| seconds | limit | before | after |
|---|---|---|---|
| in step; caches of 400 MiB, arenas of 128, `--late 6s` | 44.7 | 116.7, 112.1 | 56.4, 57.2, 56.2 |
| shards, the same | 22.0 | 47.8, 47.0 | 32.1, 31.9, 31.4 |
| in step; default caches | 44.7 | 70.7 | 49.7; with a parent killed 49.0 |
| shards, the same | 22.0 | 32.5 | 28.7; with a parent killed 28.3 |
| in step; `--uneven 4` and 1 GB, where no node steps back | | 32.6, 33.5 | 36.0, 32.2 |
| shards, the same | | 18.8, 19.0 | 19.8, 19.4 |

The slowest call with small caches fell from 11 s to 3, and no run fetched anything twice. Shards still miss 1.2 times the limit. Children come back to a weak node every 20 s, and shards follow the trees on links this slow.
Stepping back runs on real time, so this was not simulated at 9,600 nodes.

## A test that passed by chance

These changes failed `TestNoNodeFallsBehindAStreamOnceTheRootHasHandedOver`. Without the new order of keepers or the rule for relays, 3 of 8 nearby timings failed it too. Letting children's loads decay did not help.
The simulated cache evicted chunks that had come ahead of a rank, which the store spares, so a late node read one at a time. With that modelled, none of 16 timings has a straggler.
The test then no longer notices if a chunk's sender may not relay it, so `TestTheSenderOfAChunkRelaysItUnlessItHasSteppedBack` checks that.
