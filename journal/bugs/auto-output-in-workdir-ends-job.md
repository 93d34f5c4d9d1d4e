# The automatic cache killed a job for writing in its own working directory
Case: `auto-output-in-workdir-ends-job`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its first import got `ESTALE` after `mkdir logs`.

**Cause.** Only the first user's directory was listed at the start.

**Fix.** The job's own is listed too.

**Test.** `TestAJobMayWriteInItsWorkingDirectoryWhereverItsFirstUseCameFrom`. The case was right 5 times of 5.
