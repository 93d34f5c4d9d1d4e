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

## A late child

With 20 GB through caches of 768 MiB, the median node received 1.45 times the data, while nodes with no children received it once.
Ranks drift apart by more than a cache holds. A parent had then evicted a chunk by the time that the next child asked, and fetched it from a keeper
again in order to relay it: about three more times for each chunk of its stripe.

| option | why not, or why |
|---|---|
| hold back the nodes that are ahead | It moves the fewest bytes, but one late or paused rank would hold up the job. Not built. |
| **the parent tells the child that the chunk has passed, and the child asks the keepers** | Each late chunk crosses the network once, and keepers share the load evenly. |

If no keeper has it, the child says so and the parent fetches it as before. What remains is a parent that is itself late: it takes its stripe once
for its children and once for itself, which is at most a seventh more.

| | received by the median node, and the most, in inputs | seconds |
|---|---|---|
| 16 machines at 1 Gbit/s, 2 GB, caches of 256 MiB, a quarter of the ranks 5 s late: before | 1.19, 1.29 | 27.81 |
| now | 1.03, 1.15 | 25.99 |
| 150 nodes on one busy machine, 160 MB, caches of 64 MiB, a quarter 10 s late: before | 1.15, 1.24 and 1.17, 1.31 | 17.57, 15.16 |
| now | 1.07, 1.21 twice | 18.16, 15.34 |

Past 64 nodes a late child often needs a new link for a chunk. On the 150 nodes those handshakes cost as much CPU as was saved, so only
chunks are treated this way.

More reads now depend on one keeper, which showed an old hole. A keeper on a crawling link answers pings, so the search never went on to the spare,
and a test made a healthy node's read fail at its deadline. Once a rank has waited 2 s, the other keepers are asked too.

## An input that outgrows all caches

One pass over 6 GB, by four nodes of 768 MiB, ran at 600 MB/s until last copies had filled the caches, and then all but stopped. A trace showed one
node receiving 1,800 chunks a second for as long as the job lasted. A full keeper fetched each chunk in order to offer it to the others, stored it in its one
segment for spares, lost it to the next write, and took that for a reason to start again. The root waited for those keepers.

A full keeper now hands the request to the next one and fetches nothing. It stores what passes through as transit, which
[only the root did](cache-file.md#a-spare-that-a-rank-is-about-to-read). At first I left the segment for spares unused. That lost enough room to fail
15 of 60 runs of the test of wrong guesses, on caches of 64 MiB, so last copies now have it.

The pass took 10.17 s with 48 chunks fetched twice and, on a busier machine, 12.86 s with 1,421 fetched again and 2 errors. Nothing keeps the
rest of such an input, so ranks must stay within a quarter of a cache of each other.

## A limit that remains

If all ranks reread an evicted input in the same order, they all turn to one keeper at a time until
they have drifted apart. A keeper closes its idlest links past 256, so this costs handshakes and not memory.
