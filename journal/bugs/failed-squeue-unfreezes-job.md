# If `squeue` timed out just after `sbatch`, a job that later set its comment ran live code
Case: `failed-squeue-unfreezes-job`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The controller was paused for 25 s. The submission and the job both exited 0.

**Cause.** The error was dropped, so the record got no link by the job's ID.

**Fix.** The submission asks again for two minutes. If the job still has no links, for any reason, it fails and says to cancel the job.

**Test.** `TestASubmissionFailsUnlessSlurmsJobGetsItsNames`.
