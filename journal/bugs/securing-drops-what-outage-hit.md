# An outage made securing drop whole subtrees for good

Case: `securing-drops-what-outage-hit`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After 12 s of errors the log said that all was secured, and a hard link made 144 files stale.

**Cause.** Every error was discarded.

**Fix.** Securing now uses [the root's one walk](../long-jobs.md#one-walk).

**Test.** `TestSecuringTriesAgainWhatAnOutageHasHit`.
