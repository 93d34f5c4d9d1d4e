# `snapshot save --public` of a tree with a private file is confirmed, if nothing has changed and the version was opened by hand
Case: `tools-unchanged-save-skips-privacy-check`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: security (a guard that does not fire; the chmod itself opened the file)
- Promise: P9 (a shared save fails if any file's mode would keep out a reader)
- Trigger: a private save; `chmod -R a+rX` of the snapshots' directory; `save --public`.
- Shows: expected the refusal that names the file; got "saved", exit 0. 3 of 3; the control (another file touched) is refused.
- Cause: save/save.go:fill returns errCurrent before readers.checkNodes(leaves), and takes the version's mode for proof that it was checked (read; matches the control).
- A fix to try: check the leaves' modes on that path too, which costs nothing, and record in the version for which readers its ACLs were checked.
