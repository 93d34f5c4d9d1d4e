# A monitor step that was left running failed a good job
Case: `clients2-monitor-step-fails-good-job`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A script under `run` started `srun --overlap vmstat 1 &`, and the job exited 1.

**Cause.** The shim wraps the monitor, and `run` ended the cache under it.

**Fix.** `run` waits 2 s for such ranks. If some remain it exits as its command did, and the cache serves until they have ended. Their later errors fail nothing, and meanwhile another launch on those nodes gets a temporary prefix. `stop` still fails under a rank, since its script can go on to wait for that.

**Test.** `TestAStepThatAScriptLeavesRunningKeepsItsCacheAndFailsNothing`, seen to fail without the fix.

**Tried and wrong.** I first meant to spare ranks that had not used the cache. That cannot be known of their future, and with `--software` every rank has the prefix on its `PATH`.
