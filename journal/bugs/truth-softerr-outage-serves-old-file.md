# On NFS 3 with `softerr`, an outage made the launch memory serve a rewritten file
Case: `truth-softerr-outage-serves-old-file`. Group: `stale-names`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** With `softreval`, the client answers a forced stat that times out from its cache.

**Fix.** On such a mount, a stat that took as long as `timeo` counts as a passing failure. Refusing the mount would have failed right jobs.

**Test.** `TestAStatThatASoftClientMayHaveAnsweredItselfValidatesNothing`, seen to fail without the fix. The case was right in 5 of 5 runs.
