# A save that read the clock in its own tree wrote a new version every time
Case: `tools-save-changes-own-tree`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The clock's probe moves the times of the tree's top.

**Fix.** Those times alone make no new version. The probe still moves them: see `review-launch-changes-directory`.

**Cost.** A kept version can show older times for its top directory.

**Test.** `TestAFileThatCameAndWentInTheTopMakesNoVersion` fails without the fix. The case is right in 5 of 5 runs.
