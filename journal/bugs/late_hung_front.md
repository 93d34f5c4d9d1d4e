# A read that had waited 20 s when its front hung ended at 36 s
Case: `late_hung_front`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** It now ends at 26.6 s.

**Cause.** A hung front was known only by 18 s of silence.

**Fix.** The front sets an alarm for its earliest deadline, which the supervisor and lifeline watch. See [errors-fail-the-job](../errors-fail-the-job.md).

**Test.** `TestACallThatHasWaitedLongEndsInTimeThoughTheMountProcessHangs`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
