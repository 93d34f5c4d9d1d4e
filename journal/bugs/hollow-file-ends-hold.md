# A large job was not held for a sparse file with much data

Case: `hollow-file-ends-hold`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A file of 5 GiB had 256 MiB of data. Ranks started after 6 s, and half of their reads gave `EIO`.

**Cause.** bb281a85 left to the ranks any file that was under a sixteenth written, however much data that was.

**Fix.** The files that are left may have 16 MiB of data in all. Any other is walked hole by hole, which took about 3 s for each GiB on a crowded machine. To step over holes by `SEEK_DATA` would end that cost, and was not built.

**Test.** `TestRanksAreHeldForAHollowFileWithMuchData`.
