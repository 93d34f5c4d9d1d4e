# An unchanged file gives ESTALE because the directory of another hard link to it was renamed
Case: `core-hard-link-takes-other-paths-error`. Group: `later`. Status: open.

**Found by** an independent tester (a model). The cause is read from the code.

- Kind: needless error
- Promise: C2, C3: neither the file nor its directory has changed.
- Trigger: `cp -al v1 v2` before the job. A rank stats v1/weights and v2/weights. v1 is renamed, on bindfs, and the rank reads v2/weights. The stand-in did not show it.
- Shows: ESTALE, and the job fails, naming v1. 3 of 3 runs; the control passed each time.
- Cause: mount/inodes.go:hold keeps only the first path of a shared inode, and all reads go by it.
- A fix to try: Keep the other names, and try them on a refusal.
