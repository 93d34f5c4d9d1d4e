# Once process IDs have wrapped, a script with dozens of children can run a line when its node's mount dies

Case: `second3-wrapped-pids-child-killed-first`. Section: 12. Status: fixed.

**Found by** an independent tester (a model) of the fixes of regressions.

**How it showed.** A child was killed first, and the script went on until its own turn came.

**Cause.** [A child waits for its parent](parent-outlives-killed-child.md) for half a second, and looks are begun in the order of IDs.

**Fix.** The looks go from parents down. It costs one read of each process's `status` before the first kill.

**Test.** `TestAParentIsKilledBeforeItsManyChildrenThoughIDsHaveWrapped`, seen to fail.
