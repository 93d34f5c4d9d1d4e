# Another reader's lock file fails a reader of LMDB

Case: `lmdb-reader`. Section: 12. Status: fixed.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** A reader with no cache had written `lock.mdb`. The job's reader then got `ESTALE`, though no data had changed.

**Cause.** LMDB opens that file for writing, and does without it after `EROFS`. The lookup failed first.

**Fix.** A lookup that would give `ESTALE` gives `EROFS` if its call opens for writing. That needs `/proc` to show the caller's system call.

**Test.** `TestToOpenAChangedFileForWritingIsRefusedAsAnyWriteIs`, seen to fail.

**Tried and wrong.** Nothing else was tried.
