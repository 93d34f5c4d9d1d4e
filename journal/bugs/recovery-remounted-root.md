# After the root's hung mount was replaced, every node got `EIO`
Case: `recovery-remounted-root`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** The root's mount hung while nothing was read, and was mended with `umount -l` and a fresh mount. Each later read of a new file gave `EIO` after 25 s.

**Cause.** The root kept handles into the old mount, and dropped them only after a call had failed. These calls never returned. Its checkup went by the path, and passed.

**Fix.** A kept handle is passed over if the mount table has another live mount in its place. That costs a `poll` for each use of a handle.

Calls that were already stuck in the old mount were [mended later](remounted-root-calls-stay-stuck.md).

**Test.** `TestAReplacedMountIsNotReadAgain`, seen to fail without the fix.
