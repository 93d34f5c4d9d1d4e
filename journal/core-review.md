# A review of the core

The node, client, link, mesh, store and the root's fetch path were read afresh,
with one question for each wait, cache and loop: what ends it? Other faults came from the
fault harness and from runs on 33 real machines. All figures here are from a busy machine (load
average 50 to 115 on 32 cores).

## A full disk cost a member its identity

Two seconds of full disk, then one process restart, ended a job of two nodes. The seat had deleted
its log to go on in memory, and would try the disk again only after another megabyte of entries.

| option | verdict |
|---|---|
| try the disk each second | done, but leaves the restart *during* the full disk |
| reserve the log's space | done: 4 MiB on each member. It also needed two more changes: a checkpoint that fails leaves the old log in use, and a resumed seat appends to it |
| keep the ledger in memory that the supervisor holds | not built. It would also cover a disk that is full from the start, which is still a limit |

The job also gave no hint of what was wrong, since only the top of each tree can tell that there is
no root. Having each node ask the council would be a storm at 9,600 nodes, and failing early would
turn a slow election into errors. So a node that has had nobody to ask for 8 s logs that, and the word
flows down to the fronts, where it only changes the text of a later error. Status names a root only if that node says that it leads.

## Partitions

**Calls took 10 to 19 s on the side that kept the council.** The first guess was the search for
keepers. Reading found a second cause: a node whose parents are all lost waited 2 s before it turned to the root,
*for each item*, since the wait belonged to the flight. It now belongs to the stripe. Lists of nodes
that are tried in turn are also dialled all at once after two failures. Not after one: with a tenth of
9,600 nodes dead, the root would shake hands for nearly every item.

**Items failed for good after the heal.** An item's six keepers were neighbours in the host list, and
so on one side of a cut. What no keeper took was evicted and fetched again until its three fetches were spent. Now
three more keepers sit across the ring, and the root keeps what none takes. That is not enough when
three machines read more than they hold, so a root that reaches under half of the job and has no room saves the last
fetch. Refusing it to every such root was rejected: a job that really has lost half its nodes would get errors.

33 nodes in namespaces, nodes 17 to 32 cut off for 33 s, calls on nodes 0 to 16. One run each, side by
side, with the harness's partition changed to that half. The changes were not measured apart.

| | calls during the cut | slowest | EIO, in the cut or after |
|---|---|---|---|
| before (`49e2ff2`) | 3,879 | 10.5 s | 3 |
| after | 32,360 | 6.7 s | 0 |

That still misses a target of 5 s. The calls over 5 s all began in the first 12 s. The likely reason is that each node must find each
silent peer for itself, at 1.5 s a round.

**The first five hosts held the council,** and they share a rack. The founders are now evenly spaced.

## Found by reading

| fault | effect | now |
|---|---|---|
| the cache file is truncated while in use | SIGBUS in both processes; a restarted one took another layout from the new length | faults are trapped, the length is restored, and the layout comes from the size that was asked for |
| its segment table is zeroed | items were written where nothing could find them | the queues are loaded again |
| the disk is full for a moment | the cache stayed small for good | each new segment tries again |
| a neighbour was known by its incarnation alone | nodes of one machine share it, so no copies were mended there | by number and incarnation |
| "not worth another fetch" crosses a rank's request on a link | EIO for a healthy rank | the failure has a scope, and the child asks again |
| a parent is cut off from above at the launch | its subtree never started | it gets a second opinion once the parent says so |
| "down" never expired | the first call to a node long since back failed at once, which could cost a fetch | after a second without a try, callers wait 250 ms for the dial |
| accepted links never counted as in use | a crowd closed the oldest first, which are the node's own children | links that are followed or being answered are held, and a call tries a second link |
| a contact kept its ended link | over 64 KiB for each node ever dialled | let go |
| a node that became the root still heeded its old parent's failure | two fetches of one item at once | it forgets the parent |

Each has a test, but for the last and the call's second try. With the fixes taken out again, the five
tests of keepers' neighbours, the crossing failure, the launch, the lost stretch and the last fetch failed.

## Suspected, and found sound

- Windows against the root's budget of unkept bytes: keepers' requests pass the windows, so there is no
  cycle, during pins either.
- A cycle while news of a root spreads: it can form, and the news that crosses the same links breaks it.
- A restart that loses a request, and a repeated request that crosses its answer.
- Indexes taken from messages: all are bounded by their decoders.

## Left as it is

- A root whose cache disk gives write errors spends an item's fetches, and does not give up the lead.
  Nor does a root on a slow link.
- A keeper that stood in keeps its last copies after the first is back, so faults use up room.
- Each change of neighbour reads all that a keeper holds, eight items at a time.
- The index has a slot for each 2 KiB of cache, and at most 2^20. More tiny items than that push each other out.
- 32 fetches that hang on one file system block all others.
