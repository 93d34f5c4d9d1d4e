# A job's use of `/treecache/projects` did not keep `/projects` mounted
Case: `reports-storage-unmounts-under-view`. Group: `site-view`. Status: open.

**Found by** an independent tester (a model).

**How it showed.** A plain `umount` of storage succeeded under a job on a shared node, whose `getcwd` then failed for good.

**Cause.** The view was a copy of the top mount alone. Linux looks for busy copies only on copies of a mount's parent.

**Attempt.** The view had the directory that storage hides, and on it a copy of each mount. That kept storage busy. But a tester found that a refused `umount --all-targets` then left the view empty for all users, so it was undone. The service would have to compare the whole stack of mounts.

**It is no wrong answer.** In one run with the view's service up, the view was empty after the `umount`, as the ordinary path was, and it showed the next mount there.
