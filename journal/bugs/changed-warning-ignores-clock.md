# The warning that a cached file had changed ignored storage's clock

No case. Section: 13. Status: fixed.

**Found by** an independent tester (a model), by reading the code.

**How it showed.** With storage 5 minutes behind, a file that was edited under a job was not named.

**Cause.** Its stamp was compared with the instant, without the lag that the launch had measured.

**Fix.** The root's own comparison is used.

**Test.** `TestAChangedFileIsNamedWhereStoragesClockLags`, seen to fail without the fix.
