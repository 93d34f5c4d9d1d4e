# A data set that was rewritten under new names was refused as purged
Case: `resharded-data-looks-purged`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The first fix of `purge-hidden-by-new-files` counted lost names.

**Fix.** The loss is counted directory by directory.

**Test.** `TestADirectoryThatWasFilledAnewIsNotTakenForPurged` fails without the fix. The case is right in 5 of 5 runs.
