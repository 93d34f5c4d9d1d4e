# At a site, `srun --chdir=/tmp` waited for a hung node outside its step
Case: `step-in-tmp-waits-for-unrelated-node`. Group: `site-harm`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The step took 20 s to start, or failed with a long `MessageTimeout`.

**Cause.** The empty refusal, which tells a `TaskProlog` that `/tmp` is meant, went to every host of the job.

**Fix.** It goes only to the step's hosts, for which the step must wait anyway.

**Test.** `TestAStepInTmpWaitsForNoOtherNode`, which failed without the fix. The case was right 5 times of 5.
