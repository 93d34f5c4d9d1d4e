# How should held input reach its keepers?

## The problem

A keeper drew each item down its tree, where it is usually on its way already. In a hold it is not, since nobody reads yet. On 125 machines the network carried the input 4.4 times,
all of it through eight heads, and the root sent 350 MB/s of its 724.

## Options

| option | why not, or why |
|---|---|
| the root sends both copies | Twice the time at the one link that counts. |
| a head sends to every keeper | Three times the input, and a link from each head to every node. |
| **the first keeper takes it from the root, and the second from the first** | Twice the input. Over 300 nodes a proxy in the keeper's row comes between, which makes it three times, and keeps the root's links few. |

This applies to what a walk fetches: the hold, a preload and the head start. A keeper that has more than three shares of the root's window outstanding passes new items on, so a weak or paused one holds up little.

## Results

`parts` with `--compute`, one run each unless two are given.

| | seconds held | times the input | the root's MB/s | its link alone |
|---|---|---|---|---|
| 16 machines, 16 GB, by the tree | 34.6 | 3.26 | 390 | 599 |
| straight | 29.2, 27.6 | 1.89, 1.86 | 440, 470 | 599 |
| straight, with a window of 104 MiB in place of 54 | | | 465 | 599 |
| 16 machines, 12 GB, straight, on the later code | 22.7 | 2.17 | 420 sent | |
| the same, with a keeper's machine paused at 6 s | 26.2 | 2.33 | | |
| 125 machines, 24 GB, 2,000 ranks, straight | 48.4 | 2.17 | 450 | 540 |

So the hold takes about 1.25 times as long as the root's link needs. The whole launch on 125 took 62.8 s, since the last 3 GB come while ranks read, at about 310 MB/s.

The pause cost the whole launch 3.0 s, 38.9 against 35.9. Why the later code carries 2.17 times the input was not found out.

I expected the window to be the limit, since it was nearly always full. Doubling it only doubled the delay. The root's machine was 76% busy on 16 machines, and 62% on 125:
its tunnel and the stand-in's client share its four cores with the cache process. The window was not varied on 125.

In the simulation, with keepers' links from 120 to 480 MB/s, the hold fills the root's link on 16 and 125 nodes. A crawling keeper costs nothing, a killed one 0.18 and 0.15 s, and a paused one 1.1 and 0.16 s.

## The root's queue is now on its own link

With a chunk under way to each of a hundred keepers, the ledger's messages waited behind all of them, and the root reserved further ahead. A lost root then wasted 157 grants in the simulation, where it had wasted 40.
The window of copies now aims for 150 ms in place of 500, and it wasted 26 then, and 63 on later code.

## Input that fits only once

An input over 60% of the caches is not held. Second copies take what room is free, and give way as first ones come. With 16 GB in 21.5 GB of caches on 16 machines, each byte was fetched once, in 43.6 s.
Those shards come down the trees, at 380 MB/s and 4 times the input, and a window of 84 MiB changed nothing. The root cannot tell that only one node wants a chunk. If heads told it, they could go straight too; that is unbuilt.

## Connections at the start

On 9,625 nodes the root held 717 connections. In the simulation of 9,600 that start over ten seconds it held 669. The first candidate goes round every relay that is late, and each node
that it reached dialled it back to reply. Replies now use the link that asked, and the most on any node was 115. On 9,625 real nodes the root then ended with 47.
