# From a snapshot of storage that ignores case, a name in another case is "not found", and the job exits 0
Case: `tools-snapshot-other-case-is-missing`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: wrong answer
- Promise: B1, I1 (as saved), M2
- Trigger: storage that ignores case (the mock of review-other-case-kills-front), `--snapshot`, and `1.JPG` for `1.jpg`. No fault.
- Shows: expected 3 files, as on storage; found 0. 3 of 3; the control (`--in-place`) is right.
- Cause: image/node.go:Lookup searches the manifest for the exact name. The fix of `other-case-is-missing` covers only the live view (read).
- A fix to try: have the save try one name in another case for each file system or directory, mark those that fold, and fold there.
