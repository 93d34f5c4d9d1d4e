# On mergerfs, swapping the parent of a large directory still mixed two versions

Case: `proof2-union-swap-mixes`. Section: 3. Status: refused.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** A rank read both versions, with no error.

**Cause.** The other directory had the same number and an old stamp, or a new name hid the stamp of its rename.

**Fix.** An old stamp that is not the entry's is a change. On mergerfs so is any new one, so there a name that no listing vouches for needs an unchanged directory.

**Test.** `TestSwapOnStorageThatNumbersDirectoriesByPathGivesNoNewFile`, seen to fail without the fix.

**Since then** mergerfs is [refused](../file-system-table.md). What this fix had only for mergerfs is gone, with its tests.
