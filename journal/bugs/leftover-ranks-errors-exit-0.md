# A job could exit 0 after a rank that outlived its `run` had an error
Case: `leftover-ranks-errors-exit-0`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A background worker found 3 of 4 parts, with no message.

**Cause.** Once the launcher had left, the agents' news reached nobody. After [the first fix](../errors-need-a-reporter.md), `sbatch --wait` still exited 0 now and then. The job was cancelled 0.5 s after its script was killed, and `sbatch` seems to have looked before Slurm had the script's status. That is inferred from the times.

**Fix.** The reader is killed and the batch job ended. The cancel waits up to 2 s for Slurm to show that the script has ended. A slower Slurm could still show it.

**Test.** `TestABatchJobEndsForAnErrorInARankThatHasOutlivedItsRun` and `TestABatchJobIsCancelledOnlyOnceSlurmHasItsScriptsStatus`. The case was right 5 times of 5.
