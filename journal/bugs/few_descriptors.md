# Later steps' ranks were killed in silence
Case: `few_descriptors`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** With `ulimit -n 1024` and 300 ranks a step.

**Cause.** The tethers of ranks that had ended used up the front's descriptors.

**Fix.** The front makes and frees tethers itself, and refuses a rank aloud if it has no room. See [errors-fail-the-job](../errors-fail-the-job.md).

**Test.** `TestRanksBeyondTheLimitOnOpenFilesAreRefusedAloud`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
