# After a site's upgrade, a running job's later `run` lost `/treecache`
Case: `tools-upgrade-gives-running-job-old-input`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A second stage read old input, and the job exited 0.

**Cause.** The job's listeners serve only their own build.

**Fix.** If the centre's program has been replaced, `run`, `start` and `stop` become a copy of the listener's. That copy takes the node's memory until the job ends. For a job that began under 3cbe8d6, see [site-upgrade-from-release-gives-old-input](site-upgrade-from-release-gives-old-input.md).

**Test.** `TestAJobKeepsThePrefixForItsLaunchesThoughTheCentreIsUpgraded`. The case was right 5 times of 5.
