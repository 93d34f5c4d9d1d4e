# A 32-bit program could not stat cached files

Case: `old-32-bit-program-cannot-stat`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With no large-file support, `stat` gave `EOVERFLOW`, and a plain `readdir` loop found no names.

**Cause and fix.** Those of [`node-takes-files-for-one`](node-takes-files-for-one.md): the job's main volume now keeps storage's numbers.

**What remains.** The mount is one device, so a second volume's numbers must differ above 32 bits. FUSE gives a submount its own device only for virtiofs.

**Test.** `TestInodeNumbersAreAsSmallAsStorageAllows`.
