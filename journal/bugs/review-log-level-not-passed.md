# `TREECACHE_LOG` did nothing in a job of several hosts
Case: `review-log-level-not-passed`. Section: 11. Status: fixed.

**Found by** an independent tester (a model) of the code, by review.

**How it showed.** No node said more. Ranks on other hosts of a PBS job also had no `qsub` shim.

**Cause.** Nodes read those variables on their own host, and neither the step nor ssh passes them on.

**Fix.** The launcher gives agents the level and the scheduler's job with their settings.

**Test.** `TestNodesGoByTheLaunchersLogLevel` and `TestRanksOnOtherHostsOfAPBSJobHaveItsShim`, seen to fail without the fix. The case waits for an INFO line, and the last of those went with unpacking. A copy that kills a cache process and waits for a DEBUG line fails before the fix, and passes after.
