# An outage across the first use of a mount lost that whole file system to the job

Case: `core3-outage-loses-mount-point`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** After 20 s of errors, every path there gave `EIO` for good, and a hold ended in mid-outage.

**Cause.** The mount point's failed lookups [counted as fetches](recovery-lost-replies.md). The probe between them asked its parent, on the machine's own disk, which always answers.

**Fix.** A mount point is never a miss, so its lookup does not count. The hold blames an item only if its directory is on the same mount.

**Test.** `TestAMountPointThatFailsCostsNoFetch`, seen to fail.

**Tried and wrong.** A test on one machine passed without the fix, since there the parent is listed.
