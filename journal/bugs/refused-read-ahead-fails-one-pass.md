# In a job with little RAM, refused read-ahead made one ordered pass use up its fetches

Case: `refused-read-ahead-fails-one-pass`. Status: fixed. It began with 1360971b.

**Found by** an independent tester (a model).

**How it showed.** In a job of 256 MiB, 96 threads each read a file in order. There were over 330 repeated fetches for 384 chunks, and the rank was killed.

**Cause.** [The bound on waiting reads](announced-records-run-job-out-of-ram.md) also refused the read-ahead of streams. They went on a page at a time, and their chunks were evicted under them.

**Fix.** Each thread may have four reads ahead, whatever the room, up to the kernel's limit on their number. The pass repeats no fetch.

**Test.** `TestWaitingReadsTakeAShareOfTheJobsRAM`.
