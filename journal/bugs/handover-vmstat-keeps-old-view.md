# A `vmstat` that began after `start` kept its view after `stop`
Case: `handover-vmstat-keeps-old-view`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Later steps read old input. It came with [the handover](../giving-back.md).

**Cause.** Every later background command counted as a user.

**Fix.** A script's own background command counts only if it holds or names the view, or is an `srun`. So a monitor whose `PATH` has `/treecache` still keeps it, as does one whose parent has ended.

**Test.** `TestAScriptsPipelineAndMonitorsKeepNoView`. The case was right 5 times of 5.
