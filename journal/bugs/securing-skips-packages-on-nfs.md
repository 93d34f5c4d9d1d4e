# On NFS, securing left out the later packages of a large directory

Case: `securing-skips-packages-on-nfs`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** On real NFS, 52 of 200 packages went stale after a hard link.

**Cause.** NFS gives no type for the later names of a long listing, and those were taken for files.

**Fix.** Securing now uses [the root's one walk](../long-jobs.md#one-walk).

**Test.** Its case, on real NFS. The walk lists whatever turns out to be a directory.
