# An NFS server that lost the user's group for seconds denied them for the whole job
Case: `leads-passing-denial-on-nfs`. Group: `denials`. Status: open.

**Found by** an independent tester (a model) of earlier testers' leads.

**How it showed.** With `rpc.mountd --manage-gids` and the group gone for a few seconds, a job and a snapshot kept the `EACCES` for good.

**Cause.** The root took the first `EACCES` or `EPERM` for a lasting answer, and put it in the ledger.

**Fix.** A denial is an answer only if it comes from a local disk, or the mode, a POSIX ACL or an NFS 4 rule that denies by name explains it. Any other is retried for 10
s, and is then an `EIO` that nothing keeps. A denial that lasts but that no permission shows, as with over 16 groups on NFS, is therefore an `EIO` that names it. A true
denial may cost one more operation, to read the ACL.

**Test.** `TestDenialThatTheModeContradictsPasses`, seen to fail without the fix. `TestDenialByAnACLOnSharedStorageIsAnAnswer` guards the other side.

**What is left.** The case still fails, with `EIO`. Linux's NFS client keeps a denial for as long as it keeps the unchanged inode: plain `ls` on both of the job's nodes was still denied 70 s after the group was back, while a third node could read.
No way was found for an ordinary user to drop that without writing. Each [hedge](../bad-root.md) goes to a node that has yet to try, and with six nodes the case passed, in one run.

**Tried and wrong.** These were tried by hand on Linux 6.1, with NFS 3 and 4.2, for a directory that the client had been denied. Only the last two work, and both need privileges.

| after the group was back | the directory |
|---|---|
| a new process | denied |
| a `statx` that goes to the server | denied |
| a user namespace | denied |
| another primary group | readable |
| `drop_caches` | readable |

So each node can ask once. The case has two nodes, and gives the group back only after a rank has had its error. To pass it, the second node must not ask before that error.
Then a denial of one second, or one of the root alone, would fail every job of two, where a hedge now saves it. The job in the case has failed by then anyway. That was not built.
