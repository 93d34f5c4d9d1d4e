# By the prefix alone, a shell script lost output that it named from an input variable

Case: `script-variable-loses-output`. Status: fixed.

**Found by** an independent tester (a model), as a regression of bb2b8da4.

**How it showed.** `sort "$TREECACHE_PREFIX$DATA/f" >"$DATA.sorted"` got "Read-only file system", and the job exited 0 with no output.

**Cause.** A script's variables gained the prefix, and so did every name that it made from them.

**Fix.** They stay as typed. One that leads into a saved tree refuses the launch, unless the script names `TREECACHE_PREFIX`. See [paths in words](../paths-in-words.md).

**Test.** `TestByThePrefixAloneListsPatternsAndVariablesGetTheSnapshotOrAreRefused`, and a row of `TestWhichPathsGainThePrefix`.
