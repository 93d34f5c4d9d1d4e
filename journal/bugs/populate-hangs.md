# `mmap` with `MAP_POPULATE` never returns if its file cannot be read

Case: `populate-hangs`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the proof's fixes.

**How it showed.** A file changed on storage after a rank had opened it. The rank's `mmap` was still running after 40 s.

**Cause.** Linux starts the fault again after each failed read, and that call has no way to report one. `mlock` takes the same path.

**Fix.** The mount kills a process whose read fails in such a call, rank or not.

**Test.** `TestACallThatPopulatesAMappingEndsThoughItsFileHasChanged`. The hang was seen by hand, with the same steps.

**Tried and wrong.** `madvise` was on the list at first, and CI showed ranks of `tcfault` killed in it. `MADV_POPULATE_READ` does report the error.
