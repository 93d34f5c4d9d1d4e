# A file whose size storage does not know was served empty

Case: `reports-size-zero-with-content`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of faults that other projects' users have reported.

**How it showed.** FUSE storage gave size 0 for a file with content, and `cat` gave nothing, with exit 0.

**Cause.** A file of size 0 was never read.

**Fix.** On FUSE an empty file is read once, and gives `EIO` if bytes come. That costs one operation for each empty file.

**Test.** `TestFileOfUnknownSizeIsNotServedEmpty`, seen to fail without the fix. `TestEachItemCostsItsLeast` now expects 3 operations for an empty file, as for any small
one.
