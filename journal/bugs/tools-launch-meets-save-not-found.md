# On FUSE storage, a launch that starts just as a save replaces FILE fails with "no such file or directory"
Case: `tools-launch-meets-save-not-found`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model) of ee62eeb2.

- Kind: needless error. A narrow race, of low rank.
- Promise: I5; "you can save at any time". The recipe saves at each submission, while earlier jobs start.
- Trigger: the rename of FILE during a launch's look at it, on bindfs. Not tried on NFS or Lustre.
- Shows: 1 of 421 real jobs under load. The script, which uses `--dry-run` for speed, shows it 5 of 5, within about a dozen saves. The control (saves of another name) is right, 2 of 2.
- Cause: this storage can answer `ENOENT` to any program for a link that is being renamed over. `versions.Resolve` looks at FILE several times (`EvalSymlinks`, `checkMakers`, `NoStrangers`), and fails at the first error.
- A fix to try: repeat `Resolve` a few times on `ENOENT` or `ESTALE`.

**Tried and wrong.** `Resolve` alone looked up to three times, at once. The script then still showed the bug in 3 of 5 runs. The plan's own `stat` of the name comes first, and was the look that failed in the three later failures whose messages were read.

**Fix.** Both looks go through `symlinks.Steadily`. On `ENOENT` or `ESTALE` it waits for the directory's lock, which a rename on this machine holds, and looks again, up to three times in all. For a rename on another machine it can only look again. A named path that is really missing costs some more lookups before its error.

**Test.** `TestALinkThatIsBeingReplacedIsFoundWhicheverLookFails`, seen to fail without either half of the fix. The script was right in 16 of 17 runs. The other gave no verdict, while tests beside it had used up the limit on processes. With the first try, run beside 12 of those, it showed once.
