# A read that fails part-way is short, with no error

Case: `short_read`. Section: 12. Status: limit.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** One `read` of 64 MiB gave the first part of a file that had since changed. The next read gave the error, and the job failed.

**Cause.** Linux returns the bytes that it has copied from the page cache, and drops the error. `sendfile` does the same.

**Fix.** None is possible in a FUSE server, which is asked for a read's parts one by one and is not told where the call ends. The job does fail, and the next read gives the error.

**Tried and wrong.** A build that opened every file for direct I/O gave up the page cache that ranks share, and was short all the same: 1,048,528 bytes of 64 MiB, with no error. To kill the reader would stop a rank sooner, but would also kill the many programs that read again and get the error.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
