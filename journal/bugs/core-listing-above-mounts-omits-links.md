# In a job of several machines, the listing of a local directory above storage silently lacks its symlinks into storage, so a glob finds only part of the input
Case: `core-listing-above-mounts-omits-links`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: silent wrong answer
- Promise: B1, M2. snapshot-rule.md says that a path which is not served gives EIO.
- Trigger: No fault. A directory such as /projects is on each node's disk. One name in it is a mount of storage, and another is a symlink into storage.
- Shows: Both names can be read under the prefix, but a glob finds only the mount. The rank and its node exit 0. The control (one machine) finds both. 3 of 3 runs; the control passed each time.
- Cause: storage/listing.go:attempt answers for a waypoint with scope.go:waysOn, which has only the names that lead to mount points, while entry.go:passThrough serves its links and other directories by name.
- A fix to try: List the real directory too, and add its symlinks and directories.
