# Where a snapshot is served only by the prefix, paths that reach it through a symlink (such as `/scratch`) read live storage, with exit 0
Case: `tools-symlinked-path-skips-snapshot`. Group: `past-the-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With no user namespaces, ranks read code and data as edited after the save.

**Cause.** Ranks compared their paths with the real path of the saved directory, as text.

**Fix.** Where only the prefix can serve a snapshot, the plan follows each absolute path of the command and the variables, and records those that lead into it. [A relative argument](relative-argument-skips-snapshot.md) remains.

**Test.** `TestASavedTreeGainsThePrefixByEachNameThatRanksAreGiven` failed without the fix. The case is right 5 of 5.
