# If nodes mounted storage at another level than the planner, its clock's lag was dropped
Case: `core-other-mount-point-drops-clock-lag`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Lags were looked up by the root's own mount point, so ranks read bytes that were written after the start.

**Fix.** A mount that the planner lacked takes the longest lag of its mounts above or below.

**Test.** `TestAClocksLagHoldsAtAnyLevelOfItsMount`, seen to fail without the fix. The case was right in 5 of 5 runs.
