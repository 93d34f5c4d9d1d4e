# A saved symlink to storage that was not mounted where the snapshot was saved never gains the prefix, so ranks read and write live storage, with exit 0
Case: `tools-snapshot-link-keeps-savers-mounts`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: B1, B5, M5
- Trigger: the tree links to storage that only compute nodes mount (or that was unmounted at the save), and the snapshot is served by the prefix (here since its directory has gone).
- Shows: expected `old old` and `EROFS`; got `old new`, and the write succeeded. 3 of 3; the control (mounted at the save) is right.
- Cause: `Entry.Shared` is decided by the saver's mount table (storage/entry.go:withTarget), is stored in the snapshot, and front/mount/links.go:target trusts it (read; matches the control).
- A fix to try: decide it for saved links in the job, from the job's own description of storage.
