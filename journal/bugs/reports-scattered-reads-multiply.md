# Small scattered reads of input that outgrows the caches multiply storage's operations
Case: `reports-scattered-reads-multiply`. Group: `waste`. Status: open.

**Found by** an independent tester (a model) of 57faf446.

**How it shows.** A job reads 12,000 bytes from each record of 24 files, and no byte twice. In one run at a7cbcbe9, on a busy machine, that took 19,997 operations and 27.5 s. With no cache it took 4,352 and 2.5 s. Every read was right.

**Cause.** Each read is 2.3 requests for pieces, a stat and a look. [Even with one request](../one-queue.md#why-the-launches-miss-their-targets) that is three times storage's own, which is the script's limit.
