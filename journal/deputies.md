# Why did the root connect to most of the job?

With 9,600 simulated nodes that read shards, the root had 10,855 connections. Chunks went to their replicas by way of a proxy, but three other things did not.
I found them by counting the callers of each dial in the simulation.

| most links on any node; 2,400 nodes, two chunks each | no fault | the root is killed | a rack of 100 is lost |
|---|---|---|---|
| before (with one chunk each) | 1,588 | | |
| the walk asks a proxy whether an item is kept | 602 | 1,138 | 691 |
| and the root recovers items by way of one | 216 | 270 | 552 |
| **and the next node stands for the root's own row (kept)** | 132 | 185 | 438 |

The second change was a surprise. A fetch is recorded while it still waits in the queue, so the walk takes such an item for lost, and asks all nine replicas.
The root then hangs up on old links to stay under 320, and each node that it drops dials back to see whether the root has died.

Without the third, the root has a link each way along both its row and its column: 564 at 20,000 nodes, by arithmetic. The last row was measured with that rule
for every node. That was wrong: a slice's proxy may use a proxy too, so requests could have gone round a row. Now only the root has it (`Topology.Deputy`).

| `go test ./internal/cache/sim -run RootOfASharded -whole` | most links on any node | the root's peers |
|---|---|---|
| 10,624 nodes | 299 | 138 |
| 20,000 nodes | 450 | 181 |

With four ranks a node and 85,000 chunks at 10,624 nodes, the root had 257 links, and another node 439. 200 GB was not simulated.

## What is left

- When a deputy is lost, the root reaches that row directly, which adds two links for each of its nodes. The last column above also counts dials to lost nodes.
- By arithmetic, nodes that each ask proxies for many hundreds of different small items have links each way along a row and a column. That passes 500 from about 14,000 nodes on.
- If replicas come to read storage themselves, the root's grant can take the deputy's path, and needs no further link.
