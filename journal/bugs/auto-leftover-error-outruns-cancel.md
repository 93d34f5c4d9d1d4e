# A cache that outlived its `run` gave the error before it cancelled the job
Case: `auto-leftover-error-outruns-cancel`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A short last step ignored `ESTALE` and ended, and the job completed.

**Cause.** The agent cancelled the job after the mount had answered.

**Fix.** The mount asks before it answers, and ends the job first if no live `run` will fail. See [the rule](../errors-need-a-reporter.md).

**Cost.** None measured.

**Test.** `TestAtACentreAnErrorThatNoRunWillReportEndsTheJobFirst`, which failed without the fix. The case was right in 5 of 5 runs.
