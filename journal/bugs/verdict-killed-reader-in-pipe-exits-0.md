# After `start` with no `stop`, a job whose shell ignored its killed reader exited 0
Case: `verdict-killed-reader-in-pipe-exits-0`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** In `cat | wc`, `cat` was killed with a `treecache:` line, and the job completed.

**Cause.** With no site installation and no wrapped rank, only the reader was killed.

**Fix.** The agent ends a Slurm batch job once the launcher has said that no command will fail. So a job whose `stop` would have reported the error now ends at once, as at a site. Under `salloc` or another scheduler, only the reader is killed.

**Test.** `TestABatchJobEndsForAnErrorInAPlainStepAfterStart`. The case was right 5 times of 5.
