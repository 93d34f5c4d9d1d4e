# While storage stalls under some hundreds of reads, files that healthy nodes have cached give EIO
Case: `core-stall-hides-cached-files`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With 300 reads stuck, ten files that another node had cached gave `EIO`.

**Cause.** Requests that could not end filled the tree's window of 256.

**Fix.** A full window in which nothing has ended for 1 s opens again, until 4,096 requests are out in that tree. More stuck requests than that still block it.

**Test.** `TestRequestsThatAreNeverAnsweredDoNotCloseATreesWindow`. The case is right in 5 of 5 runs.

**Cost.** In a stall the root can have 16 times as many fetches waiting.
