# An outage left some files unsecured for good

Case: `outage-leaves-environment-unsecured`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After 25 s of errors, 32 files were lacking, and a late import was killed.

**Cause.** Every error was discarded. This one had no script, so only its test has shown the fix.

**Fix.** Securing now uses [the root's one walk](../long-jobs.md#one-walk).

**Test.** `TestSecuringTriesAgainWhatAnOutageHasHit`.
