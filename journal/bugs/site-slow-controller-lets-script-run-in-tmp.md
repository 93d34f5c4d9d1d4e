# If `slurmctld` paused, a script from a cached directory ran in `/tmp`
Case: `site-slow-controller-lets-script-run-in-tmp`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It found no input, and completed.

**Cause.** The prolog tried once to refuse it, for 5 s.

**Fix.** Once the directory is known to be cached, the prolog tries for 5 minutes, or for under half of its own time limit.

**Test.** `TestAScriptIsRefusedItsCachedDirectoryThoughSlurmIsSlowToAnswer`. The case was right 5 times of 5.
