# If the root node is paused as ranks start, all that they want crosses the new root node's link, and they get `EIO`

Case: none. It showed in simulation. Status: fixed.

**Found by** the author (a model) of the first draft of [the hold's rule](../one-hold.md), as a simulated case that sometimes failed.

**How it showed.** 16 nodes of 200 ranks read shards that were all cached, and the root node was paused at their release. With 5 seeds of 16, 17 to 53 reads failed. With the others the slowest took 8 to 23 s.

**Cause.** The root node refers a request for what the job has to the item's replicas. But that was decided only as a request arrived. While there was no root node, 1,239 requests piled up at the node that became the next.
It recovered each from the replicas and passed it on, so its link was full both ways for 20 s while the others idled.

**Fix.** A node that becomes the root takes those requests again, and refers them (`Router.takeOver`). No read failed with any of the 16 seeds, and the slowest took 4.8 to 7.6 s.

**Test.** `TestWhatWaitedForANewRootDoesNotCrossItsLink`. The new root node takes 203 MiB, and 488 without the fix.
