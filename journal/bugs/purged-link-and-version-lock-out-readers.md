# After a purge of both FILE and its version, the next save was silently private
Case: `purged-link-and-version-lock-out-readers`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** It passed for a first save.

**Fix.** The receipt gives the readers. If that has gone too, and the store has the mode that sharing leaves, the save asks.

**Cost.** None.

**Test.** `TestASaveAsksForItsReadersIfASharedStoreHasBeenEmptied` fails without the fix. The case is right in 5 of 5 runs.
