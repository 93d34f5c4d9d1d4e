# By the prefix alone, `--train=DIR/a,DIR/b` gave one file as saved and the other live

Case: `snapshot-list-argument-mixes-versions`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Ranks printed "saved live", with exit 0. `--set=train=DIR/b`, `-IDIR` and `file://DIR` stayed live too.

**Cause.** The launch and the rank each took the text after the first `=` for one path.

**Fix.** [The rule for paths in words](../paths-in-words.md).

**Test.** `TestByThePrefixAloneListsPatternsAndVariablesGetTheSnapshotOrAreRefused`, and rows of `TestWhichPathsGainThePrefix` and `TestAStepThatWouldReadASavedTreeLiveIsRefused`.
