# An unchanged file gives ESTALE because the directory of another hard link to it was renamed
Case: `core-hard-link-takes-other-paths-error`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model). The cause is read from the code.

- Kind: needless error
- Promise: C2, C3: neither the file nor its directory has changed.
- Trigger: `cp -al v1 v2` before the job. A rank stats v1/weights and v2/weights. v1 is renamed, on bindfs, and the rank reads v2/weights. The stand-in did not show it.
- Shows: ESTALE, and the job fails, naming v1. 3 of 3 runs; the control passed each time.
- Cause: mount/inodes.go:hold keeps only the first path of a shared inode, and all reads go by it.
- A fix to try: Keep the other names, and try them on a refusal.

**Fix.** The mount already tried a file's other names when one had no fetch left. It now does so for `ESTALE` too. Each name's read has its own proof, so no other bytes can come. A changed file now costs a refusal for each name that ranks have looked up.

**Test.** `TestAHardLinkThatHasMovedLeavesTheOthersReadable`, seen to fail without the fix. The script was right in 5 of 5 runs.
