# A read that fails part-way is short, with no error

Case: `short_read`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** One `read` of 64 MiB gave the first part of a file that had since changed. The next read gave the error, and the job failed.

**Cause.** Linux returns the bytes that it has copied from the page cache, and drops the error. `sendfile` does the same.

**Fix.** The guard kills a caller whose `read`, `pread`, `readv` or `preadv` began before the page that has failed. `/proc` shows where the call began. A read that fails at its start still gets its error, and so does the next `sendfile`, whose callers must expect a short count.
`TestAReadIsWholeOrFails` failed for those four calls without it.

**Cost.** A program that would have read again, and handled the error, is killed. Its job had failed anyway.

**What remains,** and keeps this row a limit. A process with `TREECACHE_PLAIN_ERRORS=1` has asked never to be killed, and still gets the short count and then the error. The case's recorder sets that variable, so its script still shows.
The same holds where `/proc` hides the call, and for `io_uring`.

**Tried and wrong.** A build that opened every file for direct I/O gave up the page cache that ranks share, and was short all the same: 1,048,528 bytes of 64 MiB, with no error.
This file once said that no fix was possible. That proof covered only the error code.
