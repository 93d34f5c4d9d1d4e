# On NFS, a directory that was rebuilt just before the launch lost its cover on other nodes
Case: `truth-rebuilt-tree-kills-next-job`. Group: `stale-names`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A rank read live storage, and was killed.

**Cause.** The node bound the cache over the directory that its client remembered.

**Fix.** Before it binds, a node compares each directory, and each pinned symlink to it, with the planner's pin. It [renews](truth-repointed-link-reads-live.md) only what differs, so storage's load does not otherwise grow with the nodes.

**Test.** `TestNamesThatAnNFSClientRemembersAreNotTakenForStorage`, on real NFS. Without the fixes it fails at its first step. The case was right in 5 of 5 runs.

**The script is out of date.** It now reports the bug, but its log shows that no rank runs. Its user has two groups and its rank is a shell script, so `--snapshot` is refused without `--in-place`.
The script takes any failure for the bug. With that flag added it was right, in one run at a7cbcbe9. The test above still covers the fix.
