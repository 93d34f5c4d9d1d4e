# After root's refused umount -A of busy storage, /treecache/projects stays an empty directory on that machine
Case: `site-failed-unmount-empties-view`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model). A wrong answer (ENOENT for all users), and a regression of 4734fa4a. Promises S20, C12.
**Trigger:** storage mounted at a top-level directory is busy, and root runs `umount --all-targets /projects`. That takes the view's copy first, and then fails. `umount -l /treecache/DIR` does the same, and so presumably would `umount -a -t nfs`.
**Shows:** /projects/x reads, but /treecache/projects/x is missing, and the service does not mend it. Every time. The control passes, and ee62eeb2 binds it again.
**Cause:** `view.bind` looks only at the lowest layer (`m.Parent == v.topID`), which is now the hidden directory, a slave of `/`, and so counts as sound.
**Fix to try:** compare the whole stack on the view's directory with the stack on the real one. That also covers a service that dies between two layers.

**Fix.** The fix of `reports-storage-unmounts-under-view`, which caused this, was undone. The case is right in 5 of 5 runs. It has no test in the project.
