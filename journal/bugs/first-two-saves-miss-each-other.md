# A slow first save undid a later one
Case: `first-two-saves-miss-each-other`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Jobs ran old code again.

**Cause.** The machine remembered FILE as missing, and renamed over it.

**Fix.** A FILE that seems absent is made by `symlink`, which replaces nothing.

**Cost.** None.

**Test.** `TestASlowFirstSaveUndoesNoLaterOneWhereAMissingNameIsRemembered` fails at 3cbe8d6. The case is right in 5 of 5 runs.
