# On NFS, a launch just after a save ran the version before, if a symlink led to the snapshot's directory
Case: `truth-linked-directory-runs-old-snapshot`. Group: `stale-names`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The forced stat of the parent renewed the symlink, and not the directory.

**Fix.** `versions.Resolve` [renews the whole way](truth-repointed-link-reads-live.md).

**Test.** `TestNamesThatAnNFSClientRemembersAreNotTakenForStorage`, on real NFS. Without the fixes it fails at its first step. The case was right in 5 of 5 runs.
