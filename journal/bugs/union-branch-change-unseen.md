# On mergerfs, a file that was removed from the second branch during the job was missing from the listing
Case: `union-branch-change-unseen`. Group: `weak-proof`. Status: refused.

**Found by** an independent tester (a model).

**Cause.** A directory shows the times of its first branch.

**Fix.** The proof of a listing or miss asks mergerfs for the directory's branches, and looks at each.

**Test.** `TestAChangeInAnyBranchOfAUnionIsSeen`, seen to fail without the fix. The case was right in 5 of 5 runs.

**Cost.** Where the branches cannot be asked for or reached, listings give `EIO`. A right job on mergerfs, with output in either branch, ended as at 3cbe8d6. A directory that is removed whole from one branch still leaves no sign.

**Since then** mergerfs is [refused](../file-system-table.md). What this fix had only for mergerfs is gone, with its tests.
