# After a host's `ssh` has dropped, each later `run` there waits 30 s and fails

Case: `dropped-ssh-fails-later-tasks`. Status: fixed.

**Found by** an independent tester (a model), from the code of [`sigterm-fails-later-tasks`](sigterm-fails-later-tasks.md).

**How it shows.** After `start`, the launcher's `ssh` to a healthy host ends. A `treecache run` on that host reads rightly, and exits 1.

**Cause.** A run passes only on [the launcher's word](../one-word.md), and no new stream is attached to bring it.

**Fix.** Such a host [gets its orders by the tree](farm-fails-after-idle-node-is-down.md).

**Test.** `TestARunPassesOnAHostWhoseSSHHasDropped`.
