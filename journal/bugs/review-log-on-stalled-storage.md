# A read hung for as long as storage stalled, if the job's standard error was a file there
Case: `review-log-on-stalled-storage`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) who reviewed the code.

**How it showed.** With `--deadline 6s`, a read ended only when storage came back, after 41 s.

**Cause.** The front logs an error before it replies, straight to the descriptor that it inherited.

**Fix.** A node's processes log through a queue. A line is waited for half a second, so that it is out before its process can be killed. While one is stuck,
later lines are queued without a wait, and dropped after 256.

**Test.** `TestACallEndsThoughTheJobsStandardErrorHasStalled`, seen to fail without the fix, and `TestAStalledLogKeepsItsFirstLinesAndIsUsedAgain`.

**Tried and wrong.** A plain queue was the note's proposal. But the front is killed at the job's end, which often follows the very line that says why a rank was killed.
