# A failed storage client on a node with no rank failed a right job
Case: `start-idle-host-storage-fails-job`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The job exited 1, for ranks that "may have loaded other code" there.

**Cause.** Nodes take turns to watch storage for each other, so any one's failure counted for all.

**Fix.** A host that has had no rank only has three hosts with ranks look at once, and looks again itself if it gets a rank. It still counts under `treecache node`, which has no launcher to ask, and on `/treecache` if ranks need not be wrapped, where any process may have been misled.

**Cost.** An outage that ends before the second look is missed.

**Test.** `TestAFailedStorageClientFailsTheJobOnlyIfItsHostGetsARank`, which failed without the fix. The case was right in 5 of 5 runs.
