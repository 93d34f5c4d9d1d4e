# One second of "Permission denied" from storage lasted for the whole job

Case: `leads-job-keeps-passing-denial`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** Storage refused opens for a second, with no change of mode. Eight seconds later other nodes still got `EACCES`, and Python imported another copy of a
package.

**Cause.** The root took the first `EACCES` or `EPERM` for a lasting answer, and put it in the ledger.

**Fix.** A denial is an answer only if it comes from a local disk, or the mode, a POSIX ACL or an NFS 4 rule that denies by name explains it. Any other is retried for 10
s, and is then an `EIO` that nothing keeps. A denial that lasts but that no permission shows, as with over 16 groups on NFS, is therefore an `EIO` that names it. A true
denial may cost one more operation, to read the ACL.

**Test.** `TestDenialThatTheModeContradictsPasses`, seen to fail without the fix. `TestDenialByAnACLOnSharedStorageIsAnAnswer` guards the other side.
