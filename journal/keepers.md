# Keepers

## The problem

Input outgrows one cache. A late rank or a second epoch must find evicted items in the job, since
storage may be asked only three times. The root cannot push each item to its keepers itself: that
triples its traffic and needs a link to every node.

## Options

These were weighed, not raced.

| option | why not, or why |
|---|---|
| each item has its own tree, rooted at its keeper (a de Bruijn overlay) | Perfect striping and no hot keeper, but a cold lookup crosses two trees, and an import is a serial chain of those. |
| items flow on toward any subtree that holds a keeper | Nothing confirms the copy, and it is lost whenever a node on the way has moved. |
| keepers scattered by hash | A keeper shares items with every other node, so nobody can notice a lost copy. |
| **a notice relayed down the tree; keepers are neighbours on a ring** | The keeper pulls the item through the tree, where it is usually on its way. It watches two neighbours, and mends copies when they change. |

Mending is what lets a job outlive many wiped disks. Without it, losing a spare and later the last copy
costs a fetch, and three such rounds are an error for good.

## What went wrong

**Refetches with no fault.** The independent check read an input of ten times one cache in three
shuffled epochs, on 32 nodes, and saw up to 46 of 160 chunks read again, some three times.

The first guess was thrashing: a peek judged success by looking in the cache afterwards, where a small,
busy cache may have evicted the item again. That was a real flaw, and was fixed, and the next run had
280 refetches and 3 errors. The checker's instrumented build found the cause in 145 of 145 cases. When
a rank catches up with its read-ahead, the flight is interrupted so that it can be hurried. The
interruption cancelled the search among keepers, and "cancelled" passed for "nobody has it". The search
can no longer be interrupted, and the same test has 0 refetches.

**Three grants and no read.** Three roots were lost during one stall of storage, each with the same
item granted. A later grant now waits until storage has answered a stat.

**Waiting for the dead.** Before its last fetch, the root searched the job for 8 s unless every node had
answered, and in a large job some node never does. It now searches once, and waits only when the
alternative is an error.

**Two copies of what cannot be replaced.** In the last long run, two roots died holding one file's grant, and later
both of its keepers, which are neighbours, lost their disks within 3 s. An item on its third fetch is now a last
copy on all nine of its possible keepers. Such items are rare, so this costs next to nothing.

**A check is not a reservation.** A root cut off with two other machines was allowed third fetches while it had room
to keep them. On real machines it still lost two items for good, probably because several fetches passed that check
together. A root that reaches under a third of the job now makes no third fetch. The price is errors for such items in
a job that really has lost two thirds of its nodes.

## One route for a spare, and a count of copies

A chunk's spare used to be forewarned by one call, so that it came through the tree, and then offered by another.
Large entries had no forewarning, so they often crossed the network twice. Now the offer of any large item carries
its key. The extra copies of a third fetch were made by the root alone, and wore away unnoticed as disks were lost.
They are now a mark on the copy and a count in `mend`.

## Two pairs that only look alike

A last fetch leaves the root twice. `scatter` is for speed: links to members are open, so the item is away before the root has even
stored it, but those copies can be evicted. Keepers are for good, but the way to them has several hops, and one may be paused.
To scatter to the keepers alone would put a handshake into the very gap that it is there to close.

The root also has two bounds on what no keeper has yet. One counts bytes, and keeps it from running ahead of the other nodes.
The other counts segments, and keeps one hold from evicting another. A bound on bytes that was safe for segments would allow
one item at a time in a small cache. A bound on segments that also paced would stop the root when one slow stripe had an item in each of 16 segments,
which is an eighth of what it may have now. Both were weighed, not raced.

## Batching was not worth building

Keeping costs each item a relayed call and an offer, and a profile full of wake-ups made those look dear. As an upper
bound, a trial build did no keeping at all for items of up to 64 KiB. On 16 nodes of one busy machine, with `stack` of
4,000 files, 100 MB and no misses, two runs each:

| | seconds | CPU seconds of all cache processes | of the root's |
|---|---|---|---|
| as it is | 7.11, 7.14 | 40.5, 41.0 | 6.6, 6.7 |
| no keeping | 7.16, 7.10 | 37.4, 37.6 | 6.6, 6.6 |

A batch could save only part of that 8%. And at 800 items a second on 7 stripes, it would have to wait half a second
to hold four items for one keeper, with the root shielding them meanwhile.

## A limit that remains

If all ranks reread an evicted input in the same order, they all turn to one keeper at a time until
they have drifted apart. A keeper closes its idlest links past 256, so this costs handshakes and not memory.
