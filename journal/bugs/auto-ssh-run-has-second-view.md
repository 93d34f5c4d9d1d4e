# At a site, `ssh NODE treecache run` after `start` began a second cache
Case: `auto-ssh-run-has-second-view`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** It read a newer file than the step before it.

**Cause.** A running cache was known only by variables, which ssh drops.

**Fix.** A `run` with none of the job's variables joins the launch that has `/treecache`.

**Test.** `TestARunThatCameBySSHJoinsTheLaunchThatHasThePrefix`. The case was right 5 times of 5.
