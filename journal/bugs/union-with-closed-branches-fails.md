# Since 3248e8dc, unchanged input on one disk of mergerfs gave EIO if the disks were out of sight
Case: `union-with-closed-branches-fails`. Group: `later`. Status: refused.

**Found by** an independent tester (a model).

**How it showed.** In a namespace that had only the pool, named directories worked, but their subdirectories gave `EIO`.

**Cause.** `freshNames` had to reach every branch of a directory, even if there was only one.

**Fix.** A directory with one branch needs no look at it, since the pool shows that branch's times. [Several branches, and `xattr=nosys`](union-with-two-closed-branches-fails.md) remain.

**Test.** `TestABranchThatIsOutOfSightMattersOnlyBesideAnother` failed without the fix.

**Runs.** The case and `union-branch-change-unseen` are each right 5 of 5.

**Since then** mergerfs is [refused](../file-system-table.md). What this fix had only for mergerfs is gone, with its tests.
