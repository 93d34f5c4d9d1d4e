# A disk that crawled failed reads, and on the root node stalled the whole job

Cases: `crawling-disk-fails-reads`, `slow-disk-stalls-whole-job`. Status: fixed.

**Found by** an independent tester (a model), in a fix of this round (641cca82).

**How it showed.** With a disk that read 2 MB/s, 6 of 8 reads failed after 26 s, though storage was healthy. With one on the root node that wrote 1 MB/s, ranks on healthy nodes got `EIO`.

**Cause.** Any sector that moved passed for progress, so each wait lasted up to 10 s, whatever the deadline. A rank's call makes several.

**Fix.** A disk gets more than 2 s only while it moves 16 MiB a second, and never over two fifths of a request's patience. That holds for copies that wait for room too.

**What remains.** Several long waits in one call can still add up on a disk that is fast, but serves others first for long.

**Test.** `TestADiskThatCrawlsIsWaitedForNoLongerThanOneThatHasStalled`.
