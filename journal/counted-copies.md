# Why did one rebooting node cause errors on the others?

## The problem

One node of eight was rebooted five times while the files took 59% of the caches (`tcfault scenarios reboot-one`). On 4be865c healthy nodes then had 14 errors.
[The third check](third-independent-check.md) met the same in `reboot-members`. There were four causes.

- A second copy was not counted. The store evicted it in silence, and nobody made another.
- The extra copies of an item with no fetch left ranked below items that could be fetched again.
- Mending moved an item's only copy back to the node that had just rebooted.
- Where a busy keeper had placed both copies on others, the first did not watch the second.

## What was built

**A chain.** Whoever takes a copy offers the next one, and replies when that is placed. So each holder knows its neighbours in the chain, with no more calls than before.

**One room for all copies.** The store's class for spares is gone. From the first to give way to the last:

| copy | gives way to |
|---|---|
| a fifth or later one of an item with no fetch left | anything |
| the second of an item with two fetches left, then with one | the rows below |
| the third and fourth of an item with none | the rows below |
| a first copy that was read once, then one in use | only a copy from here down, when no keeper has room |
| the second of an item with no fetch left | only the next row |
| the first of such an item | nothing |

Four copies outlast the root and both standbys, which are neighbours on the ring. A copy that gives way is offered elsewhere, and an item that is short of one is tried again at each patrol until three have failed.

**Distrust.** An offer says how often its sender has seen the receiver reboot. From the second time on, the node asks to be offered everything last.

| option | why not, or why |
|---|---|
| each sender sorts keepers by the reboots that it has seen | Senders would disagree, and stepping down is safe only in one order. The node itself would go first. |
| the node goes by the ledger's standing | That knows of one reboot at most, and of none with a piped job. |
| a copy on such a node does not count | If all have rebooted, each item takes nine copies. |
| **the node is told, and then answers the same to all** | One order, and its room is still used when the others are full. |

## Results

| simulation | before | after |
|---|---|---|
| 4 or 10 nodes, twelve lost one at a time: refetches | 100, at 35% full and 1 s apart | 0 in 60 seeds, at 30% and 3 s apart |
| 10 nodes, 31% full, the root and a standby rebooted ten times: refetches of 198 | 117, 100 | 0 in six seeds |
| the same at 40%, with both standbys: of 256 | 298, and errors | 28 to 53, no error |
| 8 nodes, 50% full, eight cuts of up to half the job: of 256 | 398, 381 | **512**, no error |

The first row is not like for like. At 35% the doubled files take 93% of the room, and 1 s is too short for the ledger to admit a node again. The last row is the price. Where one side of a cut cannot hold the input, second copies of what has no fetch left push out first copies of the rest, until all is on its last fetch.

On real processes `reboot-one` and `reboot-members` had no error in two runs each.

## What went wrong on the way

Each of these passed the first seeds, and was found by tracing one item in a later one.

| symptom | cause | remedy |
|---|---|---|
| an item with no fetch left was lost after a cut | A holder from the other side still took it for replaceable, and had the informed one step down | A holder that knows of a higher stake keeps its rank, and mends |
| a second copy was pushed out 8 ms after the first was lost | Another item's first copy was moving home | It counts as a first from the moment of the loss. A mere move displaces no more than a second copy would |
| an only copy stayed on a distrusted node | That last rule, while the trusted ones were full of second copies | Such a node's moves may displace them |
| three copies of a third of the items | A node took copies before it was told of its reboots | It mends when it is told |
| three copies after two nodes came back | One holder heard of them at different times | Each pass is repeated once, 2 s later |

## A last copy on the node that keeps rebooting

[The fourth check](fourth-independent-check.md) still had errors in `reboot-one`. When the trusted nodes were full of first copies, a refetched item went to the only free room, on the distrusted node.
That node is asked last, so no second copy followed. Each reboot cost the same items a fetch, until they had none.

The first copy of an item with no fetch left now forces room on a trusted node before a distrusted one is asked, also in mending. What gives way can be fetched again.
Forcing for every item would only push out one first copy for another, and leave the distrusted node's room unused.

| | before | after |
|---|---|---|
| simulated: 8 nodes, 70% full, six reboots of one | 4 errors, 28 refetches of 358 | no error, 30 refetches |
| `reboot-one`, seed 4230, six at once: runs with errors | 3 of 3 | 0 of 15 |

The refetches in caches 35% full were not traced. This change touches only items with no fetch left.

## A root that dies in a last fetch

At 603fd903 `reboot-members` failed once in CI, on a loaded machine. A healthy node asked for a file 54 ms before the root was crashed. Storage had served it twice, and the ledger counted three.
So the root had died with the last grant. No heir can know whether it read the file, and promise 2 then demands the error. The only remedy is that fewer items come to their last fetch.

| copies of an item with one fetch left | files fetched three times, in four runs side by side | twice |
|---|---|---|
| two | 1, 36, 21, 68 | 657 to 860 |
| four, of which two rank with other items' second copies | 0, 42, 19, 0 | 740 to 981 |
| **four, all above those (kept)** | 0, 0, 0, 0 | 327 to 618 |

One of two earlier runs of the kept design did have a third fetch, so this is rarer and not gone. A job with no fault and enough room has no such items, unless it has `--max-fetches 2`. All of its items then take four copies, which was not timed.

## Off the lock

Raising a copy, and the compaction for it, now run beside the router. Compaction used to demote a segment's survivors, and store them again from a private buffer.
With the lock gone a peer could have found them absent, so it now copies first, and borrows a frame for that. The gain was not measured.

## The search before a last fetch

Each such item woke every node, and the root got 9,600 answers for it. There is now one census at a time, for up to 1,024 items, and each node adds up the answers below it.

## Limits

- A loss during the mending of the last one can cost a fetch. So can one when the doubled files nearly fill the room, since the last free room may be on the node that has the first copy.
- If the input does not fit on the trusted nodes, each reboot still costs fetches, and enough of them end in errors.
- A copy that a disk loses is noticed only when its node next mends.
- Reboots are forgotten with the processes that saw them.
