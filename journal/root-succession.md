# Root succession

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

## What it cannot do

- With a majority of voters lost for good there is no root. That includes a second loss in a council of
  three, and a third in a council of five, within the 2 to 3 s that a replacement takes. It also includes the machine with most seats
  in a job on two machines, and node 0's disk in a job of two nodes.
- A majority of founders that all lose their disks, and for half a second reach nobody with news, found a
  second council with empty counts. When the two meet, the one with older news dissolves. A job of
  one node that loses its ledger is the simplest case.
- A grant whose root dies before it reads is spent all the same.
