# While some hundreds of reads wait for one stalled file system, files on a healthy one give EIO
Case: `core-stuck-reads-block-healthy-storage`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With 300 reads stuck on one file system, a file on another gave `EIO`.

**Cause.** Requests that could not end filled the tree's window of 256.

**Fix.** A full window in which nothing has ended for 1 s opens again, until 4,096 requests are out in that tree. More stuck requests than that still block it.

**Test.** `TestRequestsThatAreNeverAnsweredDoNotCloseATreesWindow`. The case is right in 5 of 5 runs.

**Cost.** In a stall the root can have 16 times as many fetches waiting.
