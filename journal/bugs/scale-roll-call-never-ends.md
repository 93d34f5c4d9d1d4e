# If each Slurm step had a task that was 2 s late, the cache never started
Case: `scale-roll-call-never-ends`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of large jobs.

**How it showed.** On a real Slurm of 20 nodes, the start timed out after 27 steps.

**Cause.** The roll call abandoned a step after a gap of 1.5 s, and each new step had late tasks of its own.

**Fix.** The step goes on waiting beside a spare. [branches](../branches.md) has the options and figures. The test is `TestEveryLiveHostGetsOneAgentThoughEachStepHasLateTasks`.
