# On FUSE storage, when a directory is moved and a symlink is left in its place, each file below it gives EIO after 10 s instead of ESTALE
Case: `core-directory-replaced-by-link-gives-eio`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong error, and slow
- Promise: C2: all below a directory that is replaced gives ESTALE. This was a lead.
- Trigger: `mv in moved; ln -s ../moved in` behind bindfs, after the rank has read one file there. It did not show on the stand-in.
- Shows: Two files take 20 s, and give EIO. In the control no link is left, and there is no EIO. 3 of 3 runs; the control passed each time.
- Cause: Inferred: the inode's type changes, so the kernel marks it bad and gives EIO. storage/handle.go:failed keeps such a handle, and each call retries it.
- A fix to try: Drop a handle that gives EIO, and walk from its parent again.
