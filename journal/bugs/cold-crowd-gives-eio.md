# A crowd of scattered reads of cold input gets `EIO`, though the root node's link is enough

Case: none, since it needs a thousand nodes. Status: fixed.

**Found by** the author of [slices](../slices.md), in simulation. The test was then made smaller, and the one that had shown it was given a preload.

**How it showed.** 1,024 nodes of 8 ranks read pages of 2,000 chunks, for which the root node's link needs 21 s. With three seeds the slowest call took 23.5 s, 24.5 s, and 25 s with 23 errors.

**Cause.** Every chunk was late, so the heads' children hedged to the root node. It sent 2,234 to 2,411 chunks for 2,000.

**Fix.** A hedge says whether its sender's parent is still delivering. The root node ignores such a hedge while its link is backed up to all heads alike. It now sends 2,000 chunks, and the slowest call takes 21.1 s with each seed.

| tried | result |
|---|---|
| ignore every hedge while the link is backed up | The crowd passed. But with one head's link at 1 MB/s, 331 reads failed that had not. |
| only if that chunk's head is not far behind the others | One read failed, with one seed of five. The crawling head's queue made the link look full for the others. |
| **only if its queue is within half of the others' mean** | Both pass. |

**Cost.** A request has one more byte.

**Test.** `TestAColdCrowdOfScatteredReadsGetsNoErrorIfTheRootsLinkIsEnough` has the size that failed, and `TestAColdCrowdGoesRoundAHeadWhoseLinkCrawls` the other side.
The test that compares slices with chunks keeps its preload, since a cold crowd moves whole chunks by design.

**Left.** Ranks that want more at once than the link carries in 25 s need `--path`. And in simulation a cold crowd still gets errors if a head's uplink alone crawls, or on 40 nodes its whole link. That was so before, and is not traced.
