# A running job's `--output` file made `treecache submit --software .` fail
Case: `own-job-log-blocks-submit`. Group: `first-week`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** With `#SBATCH --output=logs/%x-%j.out`, three submissions of three said that the log had changed.

**Cause.** Only the default names of output were known.

**Fix.** `squeue` gives the files of the user's running jobs, and those stay live. If a job starts and makes its log during the save, the save starts again.

**Test.** `TestWhateverIsLeftOutIsLive`.
