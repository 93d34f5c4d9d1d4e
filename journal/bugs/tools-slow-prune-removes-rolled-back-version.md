# A `prune` that waited for a hung link removed the version that FILE was rolled back to meanwhile
Case: `tools-slow-prune-removes-rolled-back-version`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** It chose the versions before it waited.

**Fix.** It chooses them afterwards.

**Cost.** None.

**Test.** `TestPruneSeesARollbackThatCameWhileItFollowedLinks` fails without the fix. The case is right in 5 of 5 runs.
