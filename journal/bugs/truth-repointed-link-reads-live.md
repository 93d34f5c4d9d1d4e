# On NFS, `--in-place` of a symlink that had just been repointed covered the old target
Case: `truth-repointed-link-reads-live`. Group: `stale-names`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Ranks read and wrote live storage, and the job exited 0.

**Cause.** The launch resolved the link from the client's cache.

**Fix.** `storage.Renew` walks a path with a forced stat of each step on NFS, which makes the client drop outdated names. It lists nothing. A launch first renews all that its flags, command and search paths name. A save renews its directory.

**Test.** `TestNamesThatAnNFSClientRemembersAreNotTakenForStorage`, on real NFS. Without the fixes it fails at its first step. The case was right in 5 of 5 runs.

**Cost.** One stat for each distinct step, on the launching node only, and up to 10 s if a search path is on a server that hangs. Other clients than NFS are not renewed, nor are paths that only a `.pth` or `#!` line names.
