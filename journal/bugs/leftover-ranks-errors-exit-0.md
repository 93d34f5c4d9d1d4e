# A rank that outlived its `run` lost input, and the job exited 0
Case: `leftover-ranks-errors-exit-0`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A background worker found 3 of 4 parts, with no message.

**Cause.** Once the launcher had left, the agents' news reached nobody.

**Fix.** The reader and its rank are killed, with the reason in their own output, and a Slurm batch job is ended first. See [the rule](../errors-need-a-reporter.md).

**Wrong guesses.** Killing alone left the job's status 0, since the script never looked at its step's.

**Cost.** An error in a leftover monitor ends the job, unless it has `TREECACHE_PLAIN_ERRORS=1`.

**Test.** `TestABatchJobEndsForAnErrorInARankThatHasOutlivedItsRun` and `TestAReaderIsKilledForAnErrorThatNoRunWillReport`, which failed without the fix. The case was right in 2 of 5 runs.
