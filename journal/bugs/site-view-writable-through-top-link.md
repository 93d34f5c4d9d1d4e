# `/treecache/scratch` was writable where `/scratch` is a symlink into storage
Case: `site-view-writable-through-top-link`. Group: `harmless-site`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `rm` there deleted real files on a login node.

**Cause.** The view linked every unlisted top-level name to the real one.

**Fix.** A name that leads into a bound directory gets its target under the prefix. Only links on the root file system are read, since others may stall. An absolute link on storage itself still leads out, because a bind mount cannot rewrite it.

**Cost.** A few `readlink` calls at each change of mounts.

**Test.** `TestNoWritePassesTheViewByALinkOrBesideAnOpenFile`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
