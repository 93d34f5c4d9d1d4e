# After a `run` was ended by a signal, its cache's errors ended nothing
Case: `auto-signalled-run-hides-later-errors`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A later step found 3 of 6 files, and the job completed.

**Cause.** Only a `run` that had ended by itself had its agents end the job.

**Fix.** The mount asks before it answers, and ends the job first if no live `run` will fail. See [the rule](../errors-need-a-reporter.md).

**Cost.** None measured.

**Test.** `TestAtACentreAnErrorThatNoRunWillReportEndsTheJobFirst`, which failed without the fix. The case was right in 5 of 5 runs.
