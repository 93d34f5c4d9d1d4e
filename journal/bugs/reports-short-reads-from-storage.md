# Short reads from healthy storage gave `EIO`

Case: `reports-short-reads-from-storage`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of faults that other projects' users have reported.

**How it showed.** FUSE storage that gave at most 10,000 bytes a read could not be read through the cache.

**Cause.** A count that was not whole pages was taken for the end of the file.

**Fix.** On FUSE a read goes on from where it stopped, and only no bytes mean the end. No byte is read twice.

**Test.** `TestShortReadsAreContinued`, seen to fail without the fix.
