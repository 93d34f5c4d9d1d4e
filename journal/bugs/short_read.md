# A read that fails part-way is short, with no error

Case: `short_read`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** One `read` of 64 MiB gave the first part of a file that had since changed. The next read gave the error, and the job failed.

**Cause.** Linux returns the bytes that it has copied from the page cache, and drops the error. `sendfile` does the same.

**Fix.** None was built. Only direct I/O lets a file system fail the whole call, and that would give up the page cache that ranks share. To kill the reader would stop a rank sooner, but would also kill the many programs that read again and get the error.
