# After `treecache start` at a site, errors no longer ended the job
Case: `auto-advised-start-hides-errors`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `os.walk` found 3 of 6 files, nothing was printed, and the job completed.

**Cause.** Only the automatic cache ended the job. Under `start` the error went to a log that only `stop` prints.

**Fix.** The mount asks before it answers, and ends the job first if no live `run` will fail. See [the rule](../errors-need-a-reporter.md).

**Cost.** Such a job is now ended at the error, even if its script would have called `stop`.

**Test.** `TestAtACentreAnErrorThatNoRunWillReportEndsTheJobFirst`, which failed without the fix. The case was right in 5 of 5 runs.
