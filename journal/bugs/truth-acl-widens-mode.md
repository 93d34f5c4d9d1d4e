# Input that is shared by an ACL showed as world-readable, and so copies of it were

Case: `truth-acl-widens-mode`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of whether answers are true.

**How it showed.** Data with modes 0750 and 0640, opened to the user by `setfacl`, had 0755 and 0644 under the prefix. A stranger could read a rank's `cp -r` of it.

**Cause.** The ranks' kernel checks permissions by the mode, so the root added the rights that an ACL gave to the mode's bits.

**Fix.** An entry keeps its true mode, and has the user's further rights in `Granted`. The mount shows those to the kernel as a POSIX ACL that names only the user. Where
the kernel would consult no ACL, as with an NFS 4 ACL on a mode of 0700, the file shows its true mode and the user as its owner. Snapshots store `Granted` above the bits
of `denied`. It costs one request to the mount, on each node, for each file or directory of another user's that is opened or searched. An earlier release cannot open a
snapshot that has such rights in it.

**Test.** `TestInputThatIsSharedByAnACLKeepsItsModes` and `TestRightsGivenByAnACLAreKeptBesideTheTrueMode`, seen to fail without the fix. The second replaces
`TestRightsGivenByAnACLShowInTheMode`, which asserted the bug.

**Tried and wrong.** Checking rights in the front in place of the kernel was ruled out on paper: the mount takes no `open` requests, so an unreadable file would open.
