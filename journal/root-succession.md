# Root succession

This is the first ledger, up to `edae2e4`. [Another](ledger-majority.md) has replaced it.

## The problem

Only the root reads storage, and promise 2 allows three fetches of an item in a whole job. So
whoever follows a lost root must know what was fetched, and a root that was only paused or cut off
must not go on fetching. The job must also outlive any number of root losses.

## The race

Two designs were built. The **council** (`internal/ledger`) replicates a count for each item with
etcd's Raft. The **rival** is three fixed roots: the first one heard from serves, and each fetches
an item at most once. It took 99 lines against the council's 2,400, though it published
nothing and did not handle a lost disk. Commit `907dacd` holds both and the race
(`go test ./internal/ledger -run TestRace -rival -v`); `750b707` removes the rival.

Sixteen nodes in one process, over loopback TCP without TLS, both with 1.6 s of patience. One run, on
a busy 32-core machine (load average 70 to 130).

| | council | three fixed roots |
|---|---|---|
| one grant, median and 99th percentile | 312 µs, 781 µs | 1.6 µs, 5.7 µs |
| time without a root after a kill | 1.54 to 1.62 s | 1.53 to 1.61 s |
| roots killed for good before the job had none | 15 (it outlived 14) | 3 (it outlived 2) |
| root's messages cut for 6 s, 500 new items a second: items fetched twice | 0 | 2,220 |
| the same: items that had to wait for a root | 834 | 0 |

In the cut, each item was asked of every node that took itself for the root, as the two sides of a
partition would. That is the rival's worst case.

The rival wins on latency by far: the council adds a round trip to each cold fetch, about 1 s over a
serial chain of 3,000 files on this machine, unless fetching ahead hides it. **The council was chosen** because
the rival cannot meet the requirement at any price: it is spent after three losses, a root that
loses its disk is spent too, and two roots at once can give two answers about a changing directory.

## Choices inside the council

**Elections are timed outside Raft.** Its timer wakes between one and two timeouts, from a global
random source. That is 1.6 to 3.2 s, and no simulation could be repeated. So only the leader is
ticked; followers forget it after 32 ticks and campaign in turn, 100 ms apart. A root that hears
no majority for as long resigns aloud, which makes a one-way cut cost the same as a kill. So does
a restarted root, which is then replaced within half a second. A tick is set only after the last
one ran, so a starved process counts slowly. With 40 real nodes and 40 spinning ranks on one core
for 35 s there was no election (one run).

**No snapshots.** Serialising a million counts and 100 MB of values would stall grants and double
the memory. The state is instead an append-only file that is the same on every member, so a snapshot is
a length, and a transfer resumes under any leader. At that size (`BenchmarkLargestLedger`, load average 25)
a member holds 44 MiB of heap, a new one catches up in 1.4 s, and grants meanwhile take 332 µs at the median and 8.8 ms at most.

**No goroutine owns the state.** The caller of `Grant` proposes, and the goroutine that receives
the deciding answer wakes it. Calls that arrive meanwhile share one entry: with five members, one
caller gets 2,800 grants a second and 64 callers get 97,000 (`BenchmarkGrant`, load average 25).

**Empty appends are dropped**, but for one a tick. Raft announces each commit at once, which makes 16
messages a grant instead of 8. I expected lower latency too; three runs each way at load average 130
showed no difference beyond the noise. It stays for the halved traffic at the root.

**Identity is a random token, not the incarnation.** A disk can be emptied, damaged or filled while the
incarnation stays the same, and the node must then come back as somebody else.

**A torn write and a cut file look alike**, yet a job of one node must survive the first and no
member may trust the second. The log's first frame therefore holds its length, written last.

**Two nodes have one voter.** With two, the loss of either stops the job. With one, only node 0's does.

**Founding waits half a second unless everybody answers.** Founding as soon as a majority is up is
unsafe: three founders that restart empty find each other before any reply can tell them of the council.
Pledges that are given once can also split, and then nobody ever founds. So Raft's own vote is the
pledge, and node 0 goes at once only when all founders and most of eight other nodes have no news.

## What the simulation found

All of these were wrong guesses of mine, and were fixed in the code.

- I thought that a leader always commits within moments. One that went deaf first kept its followers
  for up to 6.4 s, since its majority was watched only once it was the root.
- A deaf founder's endless pre-votes made the others wait for it for ever.
- A founder that held a charter's log, but had not yet learned of a commit, was overruled after 3 s
  by two that had lost their disks. That made a second council. Its answer is now a veto.
- A restarted root's resignation could overtake its own last append, which made it the leader again in a follower's eyes.
- A new root gave dead members a fresh two seconds, so the council was short for over 3 s.

Five bugs were then planted. The simulation caught two (a refund counted twice; founding in spite of
news) and missed three (an old disk trusted; a stale log left on a full disk; an entry applied twice),
because the majority hid them. It now also checks that no identity forgets and that all books agree, and catches all five.

## A root that is alive but useless

Only silence unseated a root. Three faults were added to the harness, each held on the root for 33 s, on 6 machines.
All figures from here on are from a machine that was busy with other work.

| the root's fault | errors on healthy nodes before | after | slowest call after |
|---|---|---|---|
| writes to its cache fail | 53, and items spent | 0 | 0.2 s |
| its mount gives EIO | 36 | 0 | 3.4 s |
| its mount hangs | 12 | 0 | 3.3 s |

Resigning on any trouble was the simple option, and was not built: in an outage of storage itself every root would
resign in turn, and each takes its grants with it. So the root names a successor, which must first pass the check that
the root is failing, and Raft's own transfer does the rest. The check of storage is a stat of the mount point. A stat of
the stuck file would catch more, but if that file has been deleted, each check counts as a fetch of a missing path.

Handing over was not enough. The former root's flights sat in calls that cannot be broken off, so its ranks and
children would have waited on them. A goroutine for each fetch would allow giving up, at a wake-up each. Instead a
second goroutine takes the flight over, and only after a failed mount.

**A disk that fails only large writes** passed the check, which wrote an empty item. A lone root then spent all three
fetches of a file within seconds, and the file stayed unreadable after the disk recovered. A check with a full chunk would evict
1 MiB four times a second, and still miss a disk that fails in one place. So the check is now the failed write itself,
tried until it succeeds. The root keeps what it has read in memory for that, and sends it to the members and two keepers.
Both tests now show one fetch, where they showed three and, with a hand-over, two.

**A slow link** cannot be told from a busy one by the root's own figures, since its uplink is meant to be full. So it races:
its 256 KiB against a member's. At 8 Mbit/s, with 16 machines and 400 MB of files, there were 3 errors and 1,937 calls
without it, and 8,122 calls with it. One error remained there, on the slow node itself. With 5 machines and the usual files, ranks made
2,464 to 2,888 calls without it and 3,432 to 3,834 with it. Links that were all capped alike (100 Mbit/s on 6 and 16 machines, 30 Mbit/s on 16) moved
no root. The first version sent all its parcels and then asked the members, and the question never got through behind them.

## Most members lost at once

Three restarts among five members ended all fetching, even with whole disks.

| option | verdict |
|---|---|
| trust a restarted member's disk | It cannot show that it is current: a rolled-back disk looks the same. |
| every member holds every entry | Any survivor is then exact, but one lost member stalls all fetching for 2 s. |
| a survivor and a majority of the job's nodes start again | The three may be alive behind a partition. To fence them, every repeated fetch needs the consent of a third of the job, which a job that has lost most of its nodes one by one cannot give. It is also a second consensus protocol, among nodes that keep nothing on disk. |
| a survivor starts again once most voters have said that they are gone | **Built.** Such a council is dead for good, so nothing needs fencing. |
| more voters | **Built**, for those that never come back. |

"Charge every item one fetch" is not enough alone, since a survivor that lagged may have missed all three grants of
an item. So second and third grants, which are rare, wait until every voter knows of them. A survivor then lacks only first grants, and
a floor of one under every count covers those, however many revivals there are. The price is that a refetch waits until
a dead member has been removed: 0.4 s after an election, and up to 6 s in a job of three nodes. I tried twice to cut
those 6 s, by dropping the third voter sooner. The simulation then lost the job in the longer spell with two voters.

With `tcfault run --only council`, jobs of 5 and 12 nodes died at the first fault before, and now outlived 7 each, with a
slowest call of 4.7 s. What went wrong on the way:

- The harness killed the survivor 40 ms after the revival, when it had the only copy, and the job ended. The survivor now
  invites the former members at once, and the council is whole in 250 ms of simulated time. The window is shorter, not
  gone. The new fault also waits for a root before the schedule's gap begins, as `roots` does.
- Repeated grants first waited in the log, where a root that was lost meanwhile spent them. They now wait before it.
- The invitations first went out before the new council's news, so the recruits refused it.
- A member whose disk refuses even deletion says that it is gone, and comes back after a restart. The mark is now
  forgotten whenever that member or a leader is heard.

The charge is real: after a revival an item has two fetches left. Seed 4711 once showed it, on a machine at load 130. It had a revival, then
several more crashes and lost roots, and one healthy node got EIO for a file that storage had served twice. That was before the
second fix above. It recurred: see [the next section](#grants-that-were-spent-on-nothing).

A random tenth of a large job takes a majority of 5, 7 and 9 voters with a chance of 0.86%, 0.27% and 0.09%.

## Grants that were spent on nothing

In a run of 1,000 faults at `26ce5fd`, the job of seed 207 refused two files for good as fetched 3 times. Storage had served each once.

| second | event |
|---|---|
| 41.2 | The ledger is revived. Every item counts as fetched, so each later grant is a repeated one. |
| 49.91 to 50.44 | Node 17 is stopped, and cold reads stall on all nodes. The two files are first asked for at 49.92 and 49.98. |
| 50.45 | The root crashes. |
| 52.1 to 52.5 | A new root serves the other 30 or so reads that were waiting. |
| 52.51 | Node 6's cache process is killed, and cold reads stall for 0.4 s, as they do when the root restarts. |
| 53.0 | EIO. |

So the three were the revival and two lost roots. The records do not say that node 17 was a member or that node 6 was the root,
nor which grant was used. The code did have a flaw that fits: a repeated grant was committed, and then held until every heir
had it. Postponing helps only once an heir has been silent for 0.5 s, so whatever was asked for in that time was spent if the
root was lost before the heir came back or was removed. In the simulation, a revival and such losses spent an item that was never read.

| option | verdict |
|---|---|
| wait for the heirs with an *intent*, and commit the grant afterwards | **Built** (`bc8df2a`). Only a revival counts an intent. A repeated grant is now exposed no longer than a first one: from its proposal until the item is kept. |
| a deposed root asks the next one for a refund | No help for a root that crashed, as both did here. With intents it has next to nothing to refund. |
| charge only the items whose grants a survivor may lack | A survivor cannot know which they are, nor whether it was itself away. Only waiting for every heir before each first grant makes the set known, and then a lost member stalls fetching for 2 s, against a target of 1 s. |
| charge only items in directories that were published before the revival | The same stall, for new directories. And both files' directories had been known for over 20 s. |
| search harder before giving up | The search already asks every node, and this error is given only when all have answered. |

A repeated fetch now takes two round trips, and after a revival that is every fetch. A revival also undoes the refund of a repeated
grant. A member with a million counts holds 55 MiB of heap, where it had held 44.

**This narrows the gap and does not close it.** The first root crashed about 14 ms after node 17 came back, and by then it might have
committed the grants under the new rule too. An item is still lost to a revival and two roots that are each lost in the
moments between its grant and its keeper, as it is to three such roots without a revival. No ledger can tell a grant that a dead root
used from one that it did not. Seeds 207 and 4711 to 4713 passed afterwards (one run each, load average up to 280), but a seed does not fix
the timing. The evidence for the change is the simulation's test, which fails without it.

## What a lost root costs

Root faults added 2 to 5.2 s, and nobody knew why. A count of storage's operations in every 200 ms showed it at once.
These are `tcfault targets --nodes 10 --only root` on 8 cores of a busy machine: the median of three launches, and the
slowest call of all three.

| root | f9f371c | ee212dd | 76ae9f4 |
|---|---|---|---|
| killed | 1.52 s; 1.74 | 2.49 s; 2.12 | 0.50 s; 0.44 |
| paused | 1.85 s; 3.15 | 3.40 s; 3.31 | 2.75 s; 2.18 |
| cut off | 3.39 s; 3.18 | 2.40 s; 3.17 | 2.59 s; 2.16 |

| part | seconds | now |
|---|---|---|
| the election waited for silence, even after a crash | 1.6 | A member whose link to the root closes, and cannot be made again, votes at once. That is only a hint, since a majority must share it. |
| the silence was found a second time | 0 or 1.5 | The former root is a parent, a keeper and a member too, and a link is judged only once something is expected of it. Whether a node had begun to wait before the election was luck, which is why the medians above jump. Now news of a new root makes every node doubt the old one, which has 0.25 to 0.5 s to answer. |
| a repeated fetch waits until the old root has been removed as an heir | 0.4 | Left. It is the time that a live former root has to answer the new one, and the doubt runs meanwhile. |
| the new root's sweep knows only the directories that ranks have used since, and runs dry | about 0.5 | Left. Storage is half idle for the last second. |
| the launch waited for storage's next whole second | up to 1, either way | It was never a cost of the fault. The harness now starts every launch at the same part of a second. |

The third and fourth are what was new since f9f371c. The rest of the "1 to 2 s more" was probably noise: that release's figures
went down to -1.7 s. A shorter patience would cut a pause further, and was not tried: each false election spends the grants in flight.

The root could also replace a crashed *member* at once, and not after 2 s. That was not built. A rack's members die
moments apart, and a change of members that is under way just then is what prevents a revival.

## Two gaps that stay

**Roots that are lost just after their grants.** A root that read an item and died, and one that died just before, leave the
same traces. So with at most three fetches, some number of such losses must cost the item: three, or two once
a revival has charged it. Only the charge could be avoided, and only by a survivor that knows that it missed no grant.

| way to know | why not |
|---|---|
| every first grant waits for every heir | A paused member stalls all fetching for 2 s, which is far more common than a revival. |
| the survivor was the root, so its log is whole | It cannot know that the others elected nobody before they died. |
| the survivor heard the root until the others died | A restarted node knows when it started, and not when it died. |
| no node has a copy, so it was never fetched | That is just what a lost root leaves. |

**Most members lost for good.** Silence looks the same as a partition behind which they are still granting.

| way to go on | why not |
|---|---|
| take a refused connection as proof of death, since a supervisor holds its port for life | A firewall that rejects gives the same answer. Both sides would then grant, up to five fetches in all. |
| keep one of the three fetches for an emergency root | Every job would have only two, and that root must be unique, which is the same problem again. |
| let a majority of the job's nodes start a ledger | It must assume the worst of every count, unless each repeated grant had first gone to that majority. See [above](#most-members-lost-at-once). |

Where promise 2 and "no error on a healthy node" cannot both hold, the promise wins.

## What a commit costs

`BenchmarkLaunch` makes 700 calls a second on members in one process, over loopback TCP without TLS. Nothing is ever
synced, so the cost is wake-ups. Processor time is all members' together, and includes about 250 µs that a lone member and the benchmark take.

| a first grant | messages | processor µs | sleeps | median, local | median, 2 ms round trip |
|---|---|---|---|---|---|
| 5 voters, sent to all (9cd2fd6) | 8.3 | 1,245 to 1,338 | 15.3 | 0.37 to 0.43 ms | 2.67 ms |
| 5 voters, sent to the quickest two | 4.6 | 839 to 865 | 12.1 | 0.38 ms | 2.68 ms |
| 7 voters, the quickest three | 6.9 | 1,274 | 14.6 | 0.51 ms | |
| 9 voters, the quickest four | 9.2 | 1,705 | 17.5 | 0.64 ms | |

The last two rows are from a busier moment, when the second gave 1,001 µs and 0.49 ms. A publication of 1 kB still goes to
all: 1,470 µs, and 0.47 or 2.7 ms. Choosing the quickest afresh in each tick keeps a slow or dead member from costing more than 50 ms.

Latency is one round trip, and no change inside the ledger removes that. A standing grant for all first fetches would,
but then each lost root would cost every item a fetch. It is hidden instead: the root looks a name up while its grant is on the
way, and asks none for a directory's attributes.

## What it cannot do

- With a majority of voters lost for good there is no root. That includes a second loss in a council of
  three, and a third in a council of five, within the 2 to 3 s that a replacement takes.
- A revival is up to one survivor, the first by identity that is not known to be gone. If that one is dead too, or
  missed the last change of members, there is none.
- A majority of founders that all lose their disks, and for half a second reach nobody with news, found a
  second council with empty counts. When the two meet, the one with older news dissolves. A job of
  one node that loses its ledger is the simplest case. Likewise a survivor cannot know that it had been removed, if all who knew have restarted.
- A grant whose root dies before it reads is spent all the same.

## A last fetch spent by the crash that called for it

The long run's seeds had not drawn the loss of most members. With only such faults, seed 701 gave a healthy node EIO in 2 runs of 9, for a file that storage had served once.
A first revival counts 1, and the real fetch makes 2. Then most members crashed again, and with them, it seems, the file's keepers. The root wanted the last fetch within 0.2 s, while those members
still counted as present, and logged its intent. The second revival counted that.

So the two events that I had taken for a rare coincidence have one cause.

| option | verdict |
|---|---|
| the former root discounts its own intents | It knows which it never turned into grants, but another member may be the one to revive. |
| a shorter silence before a member counts as away | Narrows the window, and postpones second fetches for nothing under load. |
| **before a last fetch, every heir must have answered since it was wanted** | A crash that came first is always seen. It costs up to two heartbeats, on third fetches only. |

A crash of most members in the round trip after that answer can still spend the fetch.
With the change, 45 runs of that seed had no error. Without it, 1 of 16 more did.
