# Replicas where there is room

## The problem

Each node was the first replica of an equal share of the items, and an item's far replicas were exactly opposite. Input that fitted then gave `EIO` in two ways:
[if caches differed in size](bugs/unequal-caches-overflow.md), and [after the loss of a rack](bugs/lost-rack-overfills-far-replicas.md).

## Shares by room

| option | why not, or why |
|---|---|
| sizes in the job's description | `treecache plan` runs before any node has measured its disk. |
| weigh only the far replicas | No copy moves. But small nodes fill first, and with 74% of the room on large ones, 0.26³ of the rest find none. Reasoned, not run. |
| weigh at the launch, always | Traffic then goes by room too. In a job whose input fits anyway, ten nodes with disks would serve 85% of what a hundred read. Reasoned, not run. |
| **weigh once, when the smallest cache has had half of what it keeps** | Jobs with equal caches, or with small input, keep equal shares. |

The root's surveys already brought each node's room. If the smallest is under 90% of the mean, the root publishes the table in the ledger, so a job has only one under any root.
A node's room is the most that it has reported, since a disk may be full for only a while. Only the ledger's leader and standbys can look a value up. So the table goes down with each survey, and over each new link, for a node that has restarted.

Shares are dealt by Walker's alias method. A small node keeps a part of its items, and has one heir for the rest. The heir comes before it in the list, and the small node stays second.
So only the excess moves, every earlier copy is still found, and a node that has yet to hear of the table loses nothing.

The first build still repeated up to 3 of 1,500 fetches in the simulation, in 2 seeds of 4, when the root was a large node. The rules that spread traffic passed large nodes' items on to small ones.
A replica's allowed backlog now goes by its share, and in a weighed job the root passes over no busy replica, and not itself. Then none was repeated. Four near and five far replicas, which was tried first, did not cure it.

## Far replicas

Three far replicas now lie a third of the ring apart, from a point that the item's hash gives. So any half of the host list still has one.

With a free choice, a proxy that found no near copy would come to dial all 9,600 nodes. So in a job of over 300 nodes, the items of one row have 300 points.
A lost row of 98 then adds a third to the load of 300 nodes, where it had doubled that of 98.

The root could send a new chunk to the seventh replica if the others were busy. With that one chosen by hash, every node came to watch every other, and mended after any pause.
In the simulated hold with a paused node, the network carried 2.19 to 2.23 times the input in five seeds, where it had carried 2.16. The root now chooses only among near replicas: 2.14 to 2.21 in three seeds.

## What it costs at 9,600 nodes

These are counted from the code.

- One more survey, once 2 MiB for each node have been fetched: 19 GiB. It holds up no read.
- A node that looks for a lost item may dial up to 300 far replicas, where it had 98. So may one that places items in a job that is full.
- In a weighed job only: a table of 29 kB with each survey and each new link, 150 kB of RAM on each node, and one round of mending. Large nodes then serve more of the reads.
- The protocol between nodes is now version 12. It has a new message, `OpRooms`, and other replicas for each item.

## What is left

Until the first survey, the root takes every cache to be as large as its own. So the warning at the launch, and the check that a preload fits, can still be wrong either way when caches differ.
The table is never changed. If a large node is lost, its items fall back to the small nodes that they came from. So [the root still paces readers by the smallest cache](bugs/lost-large-node-fails-one-pass.md).
