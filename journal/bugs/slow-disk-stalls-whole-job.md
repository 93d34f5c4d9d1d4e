# A disk that crawled on the root node stalled the whole job

Case: `slow-disk-stalls-whole-job`. Status: fixed.

**Found by** an independent tester (a model), as a regression of 641cca82.

**How it showed.** With the root node's disk writing 1 MB/s, two thirds of the reads on healthy nodes failed after 26 s.

Its cause, fix and test are those of [`crawling-disk-fails-reads`](crawling-disk-fails-reads.md).
