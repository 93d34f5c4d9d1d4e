# A name whose lookup met a hung mount kept giving `EIO` after storage was mounted afresh

Case: `remounted-root-calls-stay-stuck`. Status: fixed.

**Found by** reading [the fix of a related bug](recovery-remounted-root.md), and then shown by a script.

**How it showed.** In a job of one node, the mount of storage hung under a read, and was mended with `umount -l` and a fresh mount. Other files could be read, but that one gave `EIO` for the rest of the job.

**Cause.** The call never returned. All who wanted its item shared its flight, and all who walked that way waited for its turn.

**Fix.** The cache process ends if a call is still in an attempt on a replaced mount after 4 s, while ranks wait for storage. Its successor inherits the cache and the ledger.
To abandon the call instead would take a goroutine for each call, a buffer that nobody could use again, and a way out of four kinds of lock.

**Cost.** Each fetch that the process had under way counts as spent. Jobs on one machine now sample their calls twice a second while they fetch, as others did.

**Test.** `TestACallThatHangsInAReplacedMountIsAnOrphan` has the detection. The case shows the restart.
