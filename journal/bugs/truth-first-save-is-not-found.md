# On NFS, a launch straight after a first save was refused with "no such file or directory"
Case: `truth-first-save-is-not-found`. Group: `stale-names`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The client remembered the miss of an earlier look.

**Fix.** [Named paths are renewed first](truth-repointed-link-reads-live.md).

**Test.** `TestNamesThatAnNFSClientRemembersAreNotTakenForStorage`, on real NFS. Without the fixes it fails at its first step. The case was right in 5 of 5 runs.
