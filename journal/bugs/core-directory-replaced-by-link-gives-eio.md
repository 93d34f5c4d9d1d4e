# On FUSE, files below a directory that gave way to a symlink gave `EIO` after 10 s
Case: `core-directory-replaced-by-link-gives-eio`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The kernel gives up an inode whose type has changed, and the root kept retrying its descriptor.

**Fix.** A descriptor for which even a cached stat gives `EIO` is dropped, so that the next attempt walks the path.

**Test.** `TestDirectoryThatGivesWayToASymlinkIsStale`, seen to fail without the fix. The case was right in 5 of 5 runs.
