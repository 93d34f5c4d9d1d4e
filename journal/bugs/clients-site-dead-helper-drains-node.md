# With the site helper dead, an error made the cache kill itself half-way
Case: `clients-site-dead-helper-drains-node`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A reader could not be killed, and Slurm drained the node.

**Cause.** The cache's own processes were known by their descent from the helper.

**Fix.** They are also known by the sessions of the caller's ancestors, the last of which is the listener. The case is a race that showed in 2 of 3 runs; the test failed 4 times of 4 without the fix, once agents no longer left by themselves.

**Test.** `TestHelperLeavesNothingAndKeepsOthersOut`. The case was right 5 times of 5.
