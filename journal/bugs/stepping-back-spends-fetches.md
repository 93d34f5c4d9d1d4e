# A reader that stepped back cost its chunks a second fetch

Status: fixed.

**Found by** a run of the main job on 40 machines, with 40 readers and no fault.

**How it showed.** Four chunks were fetched twice. Late in the hold, one node had found its link slow, and asked to be avoided.

**Cause.** The root hangs up on such a node. A request that carries a grant ends with its link, so the chunks that the node was reading or placing were lost.
The simulation repeats that. The run's logs do not prove it, and another node's disk was late in that run too.

**Fix.** The root first stops giving that reader chunks, and waits up to 3 s for those that it has.

**Cost.** Chunks on a link that really crawls are fetched again 3 s later than before.

**Test.** `TestAReaderThatStepsBackCostsNoFetch`, which fails without the wait. It does not cover the node's own call of it.
