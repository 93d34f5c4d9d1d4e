# On slow storage, a rank that went down a tree got `EIO` from a call that had waited only 3 s
Case: `core-earlier-calls-use-up-deadline`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With one `lstat` for each level, the eighth failed.

**Cause.** `callBegan` took every slow lookup above a name for part of the same call.

**Fix.** After a third of the time has gone, a lookup of a directory is marked as final if `/proc` shows that the waiting calls' paths end there. Later lookups are not charged with it. To compare only the caller's own calls would not do, since another thread's one long call may be waiting for the same lookups.

**Test.** `TestEachCallOnTheWayDownATreeHasItsOwnDeadline`. Six ranks in step also passed, in one run. The case is right 5 of 5.

**Cost.** A look at all of the user's threads after such a lookup, at most twice a second.
