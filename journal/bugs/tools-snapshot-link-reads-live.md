# With `--snapshot`, a path under `{treecache}` that passes an absolute symlink in the saved tree reads and writes live storage, and the job exits 0
Case: `tools-snapshot-link-reads-live`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: B1, B5, M1; M5 (an absolute symlink into storage gains the prefix). mount.md does say "Symlinks in a directory that is cached in place are unchanged", so this may be by design; but the path is under the prefix, and X has no such exception
- Trigger: a data set with absolute links, read under the prefix; `--snapshot` of it is added to the same line. No fault.
- Shows: expected `old old` and `EROFS`; the rank read `old new`, and its write succeeded; exit 0. 3 of 3; the control (no `--snapshot`) is right.
- Cause: front/mount/links.go:linkFor picks the target by the caller's mount namespace, and not by the mount that it came through. A wrapped rank so gets the unchanged target under the prefix too (read). `--in-place` should do the same; not run.
- A fix to try: serve the tree in place from inodes of its own (as ScriptsDir does), so that the prefix and the bind can show different targets.
