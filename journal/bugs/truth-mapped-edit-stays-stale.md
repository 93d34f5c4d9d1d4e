# A finished edit through `mmap` on tmpfs was never seen by the launch memory, a save or `diff`
Case: `truth-mapped-edit-stays-stale`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** tmpfs stamps no store to a mapped page that was read first.

**Fix.** No stamp vouches for a file on tmpfs.

**Test.** `TestNoStampVouchesForAFileOnTmpfsOrInAnExportedImage`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Cost.** Such files are read again each time.

**What is left.** [An exported tmpfs](exported-tmpfs-edit-stays-stale.md).
