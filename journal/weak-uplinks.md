# What do very uneven uplinks cost?

**Only the last two rows of the first table are in the product.** The rest, with all of the gain in speed, was built and [left out](#why-the-rest-is-left-out).

With `--uneven 8`, [a stream took 2.6 to 2.9 times its limit](busy-disk.md#left-very-uneven-uplinks), and three runs of six fetched something twice.
Runs here are `tcbench netns --machines 8 --link 500Mbit --uneven 8 --ranks 4 --bytes 1500MB --compute` on four cores. Uplinks are 7 to 59 MB/s.

## Second fetches

Five runs of the old build did not repeat one. But their logs showed the step before it: the root gave up on a holder that had stepped back and was still sending. The simulation showed that cause and two more.

| cause | change | simulated |
|---|---|---|
| The root gave such a holder 2 s | 4 s, or 8 while chunks keep coming from it. It is asked last, and so not for what others have | 13 second fetches to 0; 13 again if it is not asked last |
| Each time it stepped back, about every 3 s, peers hung up on what was half sent | once in 10 s | slowest call 9.3 to 7.2 s |
| It was offered no copies, so input that fitted 60% of the caches lost chunks | It takes what no other has room for, while the job fits and its downlink keeps up | caches of 1 GiB: 424 lost to 113 |
| Copies waited 20 s behind ranks' reads, and a full root then kept them by force | It waits up to 60 s, while the job fits and other copies are confirmed | 113 to 0 |

A fixed limit on what such a node may have on its way failed: with 16 MiB it lost 325. The limit is now eight times what it received in the last second or two.
I blamed that limit for the last 113 as well, and a remembered peak changed nothing.
The last two rows alone take `TestWhatFitsIsKeptThoughNodesWithWeakUplinksHaveSteppedBack` from 160 chunks that no node keeps to none. Their effect on speed was not measured.
On busy cores, the slowest call of tcfault's `crawling-root` was 12.7 to 15.0 s without them and 7.4 to 8.2 s with them, in three runs each. That of `equal-links` was 7.4 to 9.9 s without and 8.1 to 11.8 s with, in four.

## Speed

I expected weak keepers to pace the job, and meant to ask the least loaded first. That was not built. The simulation showed weak uplinks full throughout, and a head must send its stripe once, which alone takes longer than the root's link needs for shards.

| design | outcome |
|---|---|
| relays count old backlog 8 or 31 times | simulated stream on 8 nodes: 67 to 78 s against 70; on 32: 58 to 78 against 90; shards level. Erratic, and left out |
| a node steps back if two peers send five times what it does, and is then named as no relay | below, together with the first two rows above |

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

## Why the rest is left out

All the changes together failed `TestNoNodeFallsBehindAStreamOnceTheRootHasHandedOver`. Letting children's loads decay did not help.
We first blamed the simulated cache, which evicts the oldest chunk, while the store keeps an unread one four times as long as one that has been read. With three reprieves for unread chunks, none of 16 timings had a straggler.
But the test then no longer noticed if a chunk's sender may not relay it. And once [the root kept its queues even](root-machine.md), it failed with the reprieves too.

Here the hand-over comes at eight times, from 0.7 to 1.4 s. Each cell counts the runs whose last node ends over 1 s after the median, and gives the worst gap.

| product | the test's cache | with reprieves | evicting by age, which counts fourfold once a chunk is read |
|---|---|---|---|
| none of these changes | 1; 1.5 s | 1; 1.5 s | 0; 0.7 s |
| **the last two rows of the first table** | 1; 1.4 s | | |
| all | 4; 4.2 s | 4; 1.5 s | 1; 1.7 s |
| all but asking a weak holder last | 3; 3.7 s | | |
| all but the rule for relays | 4; 2.1 s | | |
| all but those two | 2; 2.2 s | | |

Eight runs are few, but the whole set did worse with every cache, so the product is the likely cause. The simulated cache stays as it was.
Stepping back sooner was not taken alone, since more holders would then meet the first table's first cause.

Next, find why a node falls behind after a hand-over, as it still does in one run of eight. A guess for the added cases: a former root steps back though its uplink may be strong, and the new rules leave that uplink idle.
