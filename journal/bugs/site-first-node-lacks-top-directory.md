# If a job's first node lacked a top-level directory, its storage looked missing on every node

Case: `site-first-node-lacks-top-directory`. Status: fixed.

**Found by** an independent tester (a model). It shows at 57faf446 too, and whether or not `site.conf` lists the storage.

**How it showed.** The first node has no `/data`. On the second, `/data/input` exists and `/treecache/data/input` did not. The job exited 0.

**Cause.** The first node usually plans the automatic cache and is its root. To it, the path is a local one. It answers `ENOENT`, or `EACCES` if it has a bare mount point or no storage beside it.
[A node fenced off a mount that the planner lacked](proof2-planner-lacks-mount.md) only if that lay within the job's storage.

**Fix.** For shared storage that a node has and the description lacks, the node believes neither answer. A miss on the way to the mount gives `EIO`, and so does a denial of what the user can read there. At a site, that ends the job.

| option | result |
|---|---|
| fence off every shared mount that the description lacks | Not built. By the code it fails right jobs, in which only the launching machine lacks the storage and the root serves it. |
| disbelieve only a miss | The new test passed, but the tester's script still showed the bug: its answer was `EACCES`, which `test -e` hides. |
| disbelieve a miss and a denial | Kept. The script was right in one run of one. |

**Cost.** A name that is missing inside such storage can give `EIO` too, since the lookup fails above it. Other misses are as before. [Listings were mended later](site-listing-omits-storage-that-root-lacks.md).

**Test.** `TestStorageThatTheFirstNodeLacksIsNotMissingOnANodeThatHasIt`, whose case of a miss was seen to fail without the fix, and `TestOtherStorageIsServedIfTheRootHasItAndIsNeverMissing`.

**Check.** An independent tester (a model) found that mounts which only the launching machine lacks are still served, but that the check of a denial waited for all 36 s that the node's storage was stopped; it now gives `EIO` at the deadline, after 25 s (`TestADenialThatHungStorageCannotConfirmIsNotBelieved`).
