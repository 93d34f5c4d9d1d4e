# By the prefix alone, a variable with a saved data set's path led to live files

Case: `snapshot-variable-behind-wrapper-is-live`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `DATA=/abs/data` was live behind a wrapper script. So were `DATA=data`, `DATA=./link`, and a path through a symlink that was set after `treecache start`. Each job exited 0.

**Cause.** Nothing was relocated for a shell script, and of the variables only the search paths were checked.

**Fix.** [The rule for paths in words](../paths-in-words.md). Such a variable of a script's refuses the launch, and the launcher follows the user's variables at each step.

**Test.** `TestByThePrefixAloneListsPatternsAndVariablesGetTheSnapshotOrAreRefused`, and rows of `TestWhichPathsGainThePrefix` and `TestAStepThatWouldReadASavedTreeLiveIsRefused`.
