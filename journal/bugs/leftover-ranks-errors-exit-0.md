# A job can exit 0 after a rank that outlived its `run` is killed for an error
Case: `leftover-ranks-errors-exit-0`. Group: `verdict`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A background worker found 3 of 4 parts, with no message.

**Cause.** Once the launcher had left, the agents' news reached nobody.

**Fix.** In part. The reader and its rank are killed, with the reason in their own output, so no wrong result is written. The agent should also end a Slurm batch job, but the job still exited 0 in 3 of 5 runs. Why is not known. See [the rule](../errors-need-a-reporter.md).

**Test.** `testbed/known/testdata/leftover-ranks-errors-exit-0.sh` shows it.
