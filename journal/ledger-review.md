# What a second reader found in the ledger

The [ledger](ledger-majority.md) is a hand-written consensus protocol, and 20,000 random jobs had found nothing. I read it against the
promises, and wrote a seeded scenario for each doubt before changing anything.

## Safety

| doubt | result |
|---|---|
| a node votes, reboots, and is taken back by the old leader while the candidate is paused | **Real: two answers for one path.** The round that readmitted it had no new entry, so the candidate's log was still good enough, and the old vote counted. |
| a paused relay later passes on old rounds to a rebooted node | **Real: it became a voter with a stale log.** It took the first round that it saw for a recent one. |

Both come from judging "after my restart" by round numbers. Random faults missed them, since each needs a pause that spans a reboot.

| cure | verdict |
|---|---|
| append an entry before each round that may readmit | Mends the first only. |
| a nonce from each recovering node, in the tallies | Relays send sums, which cannot carry one for each node. |
| **the node asks the leader, which commits a blank entry and names it** | **Built.** It costs the leader one link for each rebooted node. |

I found no fault, by reading, in the overlap of quorums, the first term's smaller quorum, changes of members, or counting through silent relays.

## Liveness

In the simulation, with 9,600 nodes:

| trouble | wait for a leader | terms | messages a node | most peers of one node |
|---|---|---|---|---|
| nodes start over a minute, node 0 last | none at the end | 1 | 99 | 2,098 |
| all suspect a paused leader at once | 0.9 s | 2 | 46 | 154 |
| the top 72 nodes of the tree are paused | 2.3 s | 2 | 28 | 520 |
| 40% reboot at once | none | 1 | 16 | 3,849 |

There is no storm of elections. But the simulation charges nothing for a handshake, and thousands of them at one node have not been tried on real machines.

Two tests of the old ledger had no successor, and failed when I wrote them again:

- Two nodes with full memory won election after election and could begin no term, so the job had no root. Such a node no longer stands.
- After a pause of the whole job a follower woke exactly at its timeout, and could beat the leader's next heartbeat. It now waits a lease.

## Fetches that never happened

Healthy nodes got EIO for files that storage had served once. The three grants were typically a floor, one real fetch, and one that a root
held while storage was failing, and died with.

- A root now gives a grant back when an attempt delivers nothing, and asks again only once storage answers a `stat`.
- Under a floor, a first fetch probes storage too, unless that has just answered.
- Only a living former leader could lift a floor. Now any member that comes back with its memory can, from its log. One that
  was merely cut off keeps quiet, since the leader's own report is exact and a term is settled once.

Each of the three closes a way to lose a fetch, and the first and last have a test that failed before. **But the harness shows no gain.** These
jobs failed, with `--nodes 8 --only majority,minority,split,cut-minority,kill-cache,storage-fail,storage-stall,stall-members`, at a load of 130 to 400:

| seed | before | after |
|---|---|---|
| 601 | 0 of 8 | 3 of 11 |
| 603 | 3 of 7 | 3 of 6 |

That is too few runs to tell a loss from chance. Each failure after the change was one or two small files that storage had served once or twice, in a job
that had set a floor. These jobs wipe three to five of eight machines every ten seconds, so both copies of a file are often lost twice.

What stays: a read that hangs in storage when its root dies may have happened, and so counts. So does a floor, if all three members lost their memory.

## `du`

With [bare entries gone](one-plan.md), a `stat` fetched a small file's content. Four nodes that each looked at a tree of three times
their caches spent its fetches, and the fourth got EIO from `stat`.

| option | verdict |
|---|---|
| fetch an entry without content the second time | One item would have two forms, and a file's bytes two counts. |
| the root decides for each directory | It cannot see reads, and one directory may be too large alone. |
| **a second item with attributes only, which needs no grant** | **Built.** A node asks for it while content of a quarter of its cache lies unread. |

The threshold is high on purpose. A job that looks at its files and then reads them pays two more operations for each beyond it. So a small `du` is no faster than it was.

## A huge listing and a lost root

[Seeking](large-listings.md) had been ruled out, since an offset need not mean the same to another client. But it can be checked: the root publishes
an offset with the name that it leads to, and its successor starts over if it finds another. That helps only where the client can seek without
reading up to there. The stand-in's cannot, so the test slows the root with `--storage-ops`. It was not tried on NFS or Lustre.
