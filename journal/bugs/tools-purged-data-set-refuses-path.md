# Once a saved data set's directory is purged, the job's unchanged line with `--snapshot` and `--path` is refused
Case: `tools-purged-data-set-refuses-path`. Group: `later`. Status: open.

**Found by** an independent tester (a model), whose note follows. No fix has been tried. Its script is the test.

- Kind: needless error
- Promise: I1 (if the directory is gone, it is served under the prefix), I10 (`--path` names a snapshot as input)
- Trigger: `run --snapshot data.snap --path DIR`, or `--preload DIR`, after DIR is removed.
- Shows: `--path: "DIR": no such file or directory`, exit 1. 3 of 3; the control (no such flag) is served.
- Cause: job/plan.go:makeAbsolute demands that each path exists on live storage, before the snapshots are opened.
- A fix to try: open the snapshots first, and accept a path at or below a saved directory.
