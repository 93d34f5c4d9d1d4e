# Readers of data, and the user's own shell, were killed
Case: `innocent_killed`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** A reader of `model.pth` under `--path` was killed, and so was a shell outside the job.

**Cause.** Killing went by a file's name alone, whoever asked.

**Fix.** A rank is killed only if it cannot get software, or a file named as code. All else gets the plain error, which fails the job. See [errors-fail-the-job](../errors-fail-the-job.md).

**Test.** `TestWhoIsKilledForAFailureInSoftware` and `TestAnErrorFailsTheJobThoughNothingMarksItsReaderAsARank`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
