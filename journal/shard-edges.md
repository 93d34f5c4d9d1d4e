# Why were the chunks where shards meet fetched twice?

`launch-parts` with 2 GB of input, on 8 namespaces at 1 Gbit/s with caches of 256 MiB, fetched 1 to 10 chunks twice in three runs of four, with no fault.

A log of each fetch, placement and eviction showed one cause. The nodes that finished their stack first ran about 1,200 chunks ahead, which is all that the caches keep.
Each chunk that I traced lay at the edge of an early node's shard, and was given up a second or three before the late neighbour asked. [The second chance](one-pass.md) missed them, since a keeper knows only its own ranks.

| option; only the last was built | verdict |
|---|---|
| hold early nodes back | It costs time for a handful of chunks. |
| the reader keeps what it has not finished | It never learns that the neighbour has, and a large job could not find the copy. |
| readers tell keepers what they have read | Exact, but a message for each chunk and reader. |
| **the root renews chunks beside a gap in what it has fetched** | The ledger knows the gaps, and a gap closes by itself. A stream in step has none, and costs no message. |

The root looks at a chunk once a third of what the caches keep has come after it. A look at eviction would be too late: in one trace the gap had closed 0.1 s before.
It renews 3 chunks after a gap, and up to 128 before one, where reading ahead ran on. Renewals are at most half of what is fetched.

| | before | after |
|---|---|---|
| those runs with a second fetch | 3 of 4 | 0 of 8 |
| their seconds, not taken in turn, on a machine that grew busier | 36 to 43 | 38 to 46 |
| simulated: one node of four is done before the others begin | 20 chunks | 0 |

## Left

Edges that take over a third of the caches are not all kept, and a new root does not know the old one's. The keeper's second chance stays, since it knows exactly how far its own ranks read ahead. Removing it was not tried.
