# On FUSE storage, a launch that starts just as a save replaces FILE fails with "no such file or directory"
Case: `tools-launch-meets-save-not-found`. Group: `later`. Status: open.

**Found by** an independent tester (a model) of ee62eeb2.

- Kind: needless error. A narrow race, of low rank.
- Promise: I5; "you can save at any time". The recipe saves at each submission, while earlier jobs start.
- Trigger: the rename of FILE during a launch's look at it, on bindfs. Not tried on NFS or Lustre.
- Shows: 1 of 421 real jobs under load. The script, which uses `--dry-run` for speed, shows it 5 of 5, within about a dozen saves. The control (saves of another name) is right, 2 of 2.
- Cause: this storage can answer `ENOENT` to any program for a link that is being renamed over. `versions.Resolve` looks at FILE several times (`EvalSymlinks`, `checkMakers`, `NoStrangers`), and fails at the first error.
- A fix to try: repeat `Resolve` a few times on `ENOENT` or `ESTALE`.
