# After an editor saves `Makefile`, the missing name `makefile` gives ESTALE in a directory that is already listed, and the job fails
Case: `core-case-twin-miss-gives-estale`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: C3: a listed directory keeps its old listing.
- Trigger: `--path` names the directory, and the rank has listed it and read Makefile. Then `sed -i` replaces Makefile, and the rank looks for `makefile`.
- Shows: Makefile still gives its old bytes, but the miss gives ESTALE, with advice to use the `--path` that was used. The control (`GNUmakefile`) is not found. 3 of 3 runs; the control passed each time.
- Cause: storage/entry.go:tellFromTwin needs the twin to be unchanged. It is related to `link-in-other-case-is-stale`, but here no name is made.
- A fix to try: If the name is missing and the twin exists at all, case matters. Or learn that once for each directory or mount.
