# The node as three state machines

## The problem

The cache process was one type of 90 methods, with a goroutine for each wanted item and a timer for each worry. Failure was
judged in three places. Each fault that the harness found had added a special case, and none of it could be run at 9,600
nodes, or twice with the same result.

## Options

| option | verdict |
|---|---|
| run the old node under `testing/synctest` | 120 virtual seconds in 0.7 s, but goroutines make it unrepeatable, and it simplifies nothing |
| one goroutine that owns the state, fed by channels | two more hand-offs for each message; not built |
| **state machines behind one lock; whoever brings an event does the work** | a miss at a relay is one hand-off each way, from a link's reader to a link's writer |
| machines that return lists of actions, as etcd's raft does | placing copies is a chain of calls, which would need a state for each step. Effects that cannot wait, and callbacks, are as repeatable and shorter |

In a profile of 16 nodes launching `stack`, all that runs under the lock took 12% of the cache processes' time, a third of it
starting writers. System calls took 35%.

The machines count ticks of 100 ms and never read a clock, so a process that was starved or paused blames nobody. There are four
base durations (`health/time.go`).

## One verdict, with three values

The old rule closed a link after 1.5 s of silence, so a paused parent cost 1.6 s. A shorter limit would close links on busy
machines. Now a peer is *slow* after 0.6 s: only what ranks wait for moves, the link stays, and its answers still count. It is *down*
after 1.5 s, and only that can cost a fetch. A parent that answers pings but is of no use is found by hedging one late request in
each stripe every 2 s. It is blamed only if it does not deliver within 0.6 s of the stand-in, since both may have waited for storage.

Slowest call in the simulation, which runs the real ledger too:

| fault | 8 nodes | 64 | 9,600 |
|---|---|---|---|
| a stripe's head killed, or its disk stalled | 2 ms | 3 ms | 4 ms |
| paused, or cut off | 0.55 s | 0.55 s | 0.55 s |
| the root killed | 8 ms | 13 ms | 19 ms |
| paused, or cut off | 1.51 s | 1.51 s | 1.52 s |

The simulation has no handshakes and no CPU, so the milliseconds are floors. On 8 real nodes in network namespaces, the slowest call of
a launch was 0.08 s with an interior machine killed, 0.54 s with it paused, and 0.07 and 1.51 s for the root. With 32 of 65 simulated nodes cut off, the slowest call on the
other side was 3.3 s.

## Nothing is pushed

Small items used to be pushed to all nodes, and large ones announced (the trail). For shards that is all waste.

| option | verdict |
|---|---|
| push once two nodes have asked | ranks that share a shard in pairs would still send it to everybody; not built |
| count askers on the way up, and push past a share | three more messages a link in the common case; not built |
| **only pull**, and let each node's own plan ask early | no followers, hop counts or crossed pushes |

64 real nodes each read their own 100 files of 40 kB: nodes received 62 times what ranks read at edae2e4 (which has the trail and
the pushes), and 5.6 times now. The cache processes took 132 and 51 CPU seconds. In the simulation:

| nodes | depth | bytes carried, for each read | messages a file |
|---|---|---|---|
| 8 | 2 | 3.1 | 13 |
| 64 | 4 | 5.7 | 23 |
| 512 | 5 | 8.0 | 32 |
| 9,600 | 6 | 13.8, of which the ledger 2.6 | 47 |

The ledger's log goes to every node, about 11 bytes an item. It is the one cost that still grows with the nodes.

Launches in which all ranks read the same files, in turn with edae2e4 on one very busy machine. The rest of the product changed
too, so this is no clean ablation, and loopback hides the round trips that pushes saved.

| seconds | edae2e4 | now |
|---|---|---|
| small `stack`, 16 nodes, median of 5 | 4.39 | 4.57 |
| the same, from when the last node was ready | 3.72 | 3.68 |
| `import`, 8 nodes | 11.05, 8.85, 8.67 | 10.35, 11.49, 7.98 |

A parent that has evicted an item sends the child to the keepers. At first the child searched even if it was only a relay, so in a
second epoch of shards the few nodes below the heads would have relayed everything. A relay with one asker now passes the word
down, and that epoch carries 1.0 times what is read.

## A root on a slow link

The race of parcels between members was deleted first, as it seemed to buy little: behind a root on 8 Mbit/s, two threads a node
got no error. With 64 threads a node, healthy nodes got 7. So the root now hands over when its items wait 2 s for more than one peer
while it sends under 4 MiB/s. That sends nothing extra, and no read failed, but the slowest took 23 and 25 s.

| sign of a crawling link | handed over after |
|---|---|
| **items that waited 2 s in a link's queue** | 12 s |
| links that were never empty for 2 s | 15 s |
| no prompt word from any keeper for 2.6 s (21f0ad9) | 13 s; sound roots handed over too |

Single runs on a very busy machine. The likely reason why all are late is that storage comes over the same link, so the root has little to send.
Only a probe, as the race was, can tell that from slow storage.

## An idle node

Each event costs the Go runtime 3 to 25 context switches, so ten a second allows about one event. Probing partners every 2 s, and
the links that the ledger uses, gave 27 to 51 switches a second in a cache process (64 to 73 at edae2e4, and 340 to 520 on members).
Patrols now come every 30 s unless there has been work or a change, and `TCP_USER_TIMEOUT` judges links that nobody waits on. With the ledger and the supervisor quieter too, 16 idle nodes showed 3 to 5 (8 on the root), and most fronts 1 to 4.
The price: a keeper that is paused or cut off in an idle job is noticed after up to 30 s. One that dies is noticed at once.

## What the simulation found, and what it missed

It found that a keeper which came back empty did not watch the holder of its spares. It also found a livelock: when the last keeper
asked was also the parent, its one "absent" answered both the peek and the request that followed, so a spent item was asked for until the deadline.
That test hung and I took it for slow, so the fault was on main for half an hour.

It missed both faults in [room](room.md), since its ranks read in perfect order and its cache had no segments.
