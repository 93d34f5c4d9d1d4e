# When is slow work given up?

## The problem

Three parts called work stuck by its age: the root's read after 3 s, a reader's after 4.7 s, and a call to the disk after 2 s. Under load that age is spent in queues, and to give up costs a fetch.
Five bugs came of it. In the main job on 40 machines, two healthy readers were benched with no fault, and seven more when eight others were cut off.

Setting all three limits to 10 s ended two of the five, and raised the slowest call of `reads-hang` from 4.2 to 11.6 s.

## The rule

Work is given up after an error, a lost peer or no progress, or for a rank whose time runs out. Ranks that are held have no deadline.

| who waits | progress is | given up all the same |
|---|---|---|
| the root, for its own read (`cache/flow.go`) | 4 MiB a second from storage, or two fifths of what the last rival had | when a rank has waited 10 s, or the read has been stuck for 25 s |
| the root, for a reader's read (`root/delegate.go`) | an answer to any read that it was given before this one, or with it, in 4.7 s, or 14 s while ranks are held. Slow storage lengthens that | when a rank has waited 9 s |
| the root, for a reader's copies | not judged, since they wait for other nodes. The reader's own limit for replicas ends the wait | the same |
| a node, for its disk (`store/progress.go`) | 16 MiB a second, of its own calls or of all that the device moves, over 2 s | after 10 s, or less with a shorter deadline |

Which readers get chunks is now a separate matter (`root/roster.go`), since passing one over costs no fetch:

- A lost reader is left to the failure detector. It used to rest for a minute, though the fault may have been the root's own link.
- A reply is late after 3 s. A reader that owes twice its share of the late replies gets no more until it has caught up.
- A reader that has failed while storage answers the root rests for 1, 4, 16 and then 60 s. One that was given up on rests for 60 s. A chunk ends its rest, once it owes none that was given up.

## What failed

| attempt | result |
|---|---|
| Excuse the root's read until twice as many bytes have come as it had under way. | 5 to 8 hedges in `full-link-fetches-twice`, as before. A full link does not serve reads in order: with 15 under way, one was passed by 90. |
| Take any demand for a rank's. | A preload demands its chunks, so the rule for ranks fired during the hold. |
| Give up on a reader that has been in the late minority for 25 s. | 120 second fetches where all mounts were equally slow, though the mistake above had a part in that. Runs of 16 chunks leave some readers a long queue by chance. |
| Pass over a late reader unless most readers are late (1553763d). | A node on a crawling link is also a replica, and made three healthy readers late. So it kept getting chunks, and a call took 22 s. |
| Take any sector that a disk moves for progress (641cca82). | [A disk that crawls failed reads, and stalled the whole job](bugs/crawling-disk-fails-reads.md). |
| After a reader's error, have all chunks wait for the root's look at that file (1553763d). | [One bad file stopped all readers](bugs/bad-file-stops-all-readers.md). |
| Take any chunk from a reader for progress on all its reads (1553763d). | [Readers on which only some files hung failed reads](bugs/half-hung-readers-fail-reads.md). |
| Drain the window of reads, as the tester suggested. | Not built. The window had not grown, and a drain idles far storage. |

## What it costs

The figures are from the simulation, with 12 nodes and 6 readers.

| fault | before | now |
|---|---|---|
| one reader's mount gives a chunk a second, in a preload | 8.5 s; 14 second fetches | 19.7 s; none |
| the same while ranks wait: the slowest call | 9.4 s; 125 | 13.2 s; 62 |
| one reader's link has 1 MB/s, in a preload | 13.1 s; 93 | 22.3 s; 73 |
| the mounts of all readers but the root give a chunk a second | 31 s; 69 | 119 s; none |

- A root whose path to storage is worse than others', but carries 4 MiB a second, now keeps the lead unless ranks wait 10 s.
- Where all links carry less than that, one read is still hedged, to learn a rival's rate.
- A single call that hangs on a disk that otherwise works holds its reader up for 10 s, and not 2.
