# Where each job has a PID namespace, every job that looked inside `/treecache` was cancelled
Case: `reports-job-pid-namespace-cancels-job`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "fork/exec /proc/self/exe: no such file". `doctor` also said that the view's service was down.

**Cause.** The listener entered the job's mounts, whose `/proc` did not show it.

**Fix.** There the listener gets a copy of those mounts with the machine's `/proc`. `doctor` knows that it cannot see the service.

**Wrong guess.** With only that, `run --in-place` in such a job took `/treecache` and had not ended after 25 s. So `run` does without the installation there, as before, and now gives the true reason.

**Test.** `TestAJobWithItsOwnProcessIDsGetsACache` failed without the fix. The case was right 5 times of 5. Both call the prolog by its flags: Slurm's own `namespace/linux` was not run.
