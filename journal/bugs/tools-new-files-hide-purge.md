# A purged tree replaced its snapshot if it had gained files since
Case: `tools-new-files-hide-purge`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The guard compared totals, so each new file made up for a lost one. Two testers found this apart.

**Fix.** It counts the loss directory by directory. Counting by name caused `resharded-data-looks-purged`.

**Cost.** None.

**Test.** `TestAPurgedTreeReplacesNoSnapshotUnasked` fails without the fix. The case is right in 5 of 5 runs.
