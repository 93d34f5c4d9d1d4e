# A whiteout device in a snapshot was listed but not found
Case: `reports-overlay-hides-device`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of faults that similar projects have reported.

**How it showed.** With a `__pycache__` in the tree, `stat` gave `ENOENT` for a character device 0:0.

**Cause.** The overlay that spares Python its `ioctl` calls takes that device for a removed file.

**Fix.** A snapshot that holds a character device, or anything that comes from live storage, gets no overlay. Such a tree loses that saving.

**Test.** `TestASnapshotWithPythonInItStillShowsAWhiteout`, seen to fail without the fix.
