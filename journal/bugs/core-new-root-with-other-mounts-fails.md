# A new root node that mounts storage at another level gives EIO for unchanged files on healthy nodes
Case: `core-new-root-with-other-mounts-fails`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model). The cause is read from the code.

- Kind: needless error
- Promise: C15, C16, B6.
- Trigger: Host 1 mounts /shared/lab, and hosts 2 and 3 /shared, with the same paths and inode numbers. Host 1, the root, is killed.
- Shows: An unread file gives EIO, "it is not the inode that the snapshot has", also on a second try about 20 s after the kill. 3 of 3 runs; the control passed each time. With the mounts the other way round, a node gave EIO with no fault (2 runs).
- Cause: mounts.go:volume hashes the mount point, so handle.is rejects each directory that the first root published.

**Fix.** A mount that holds one of the planner's, by source and path, takes that one's volume.

**What remains.** If the planner had several parts of it mounted apart, or the root has only a part of what the planner had, reads still fail aloud.

**Test.** `TestStorageThatARootMountsHigherUpKeepsItsVolume`.
