# A submitted job used its submitter's cache
Case: `clients-job-shares-submitters-cache`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** It read what storage had held before it was submitted.

**Cause.** A cache that was started in no job was accepted in any.

**Fix.** The scheduler's job must be the same, also when there is none.

**Test.** `TestEveryStepOfAJobAndNoOtherUsesItsCache`, seen to fail without the fix.
