# While storage stalled, a small read took 48 s if other ranks had announced many reads
Case: `front-advised-reads-pass-deadline`. Group: `deadline`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** 17,500 announcements of 16 KiB were under way.

**Cause.** Beyond the kernel's limit on background requests, a read waits there unseen.

**Fix.** At three quarters of that limit, further reads ahead are refused at once. The kernel then asks for each page that is needed, by a request that the limit does not hold.

**Test.** `TestReadsAheadAreRefusedBeforeTheKernelWouldQueueThem`. The case is right 5 of 5.

What remains is [`advised-pages-pass-deadline`](advised-pages-pass-deadline.md).
