# Two nodes read different bytes of a file that a writer has had mapped on an exported tmpfs for over two minutes
Case: `piece-differs-from-chunk`. Group: `weak-proof`. Status: limit.

**Found by** an independent tester (a model).

**Cause.** Only a file that changed in the last two minutes has a digest for each page.

**Tried and undone.** With an hour in place of two minutes, the case was right in one run. But the bug then returns after an hour, and 200 GB of new input would put 200 MB in each node's ledger. Such a store leaves no stamp, so only digests of every page of every file would do.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
