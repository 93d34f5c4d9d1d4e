# "Save it again" did not mend `ESTALE` below a directory that the saver cannot read
Case: `tools-save-again-keeps-stale-version`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The save kept its version, and that version's instant, though it could not see below the directory.

**Fix.** A tree with a closed directory always gets a new version.

**Cost.** Each save of such a tree writes a whole version.

**Test.** `TestAChangeToWhatOnlyAnACLOpensFailsTheJobUntilTheNextSave` fails without the fix. The case is right in 5 of 5 runs.
