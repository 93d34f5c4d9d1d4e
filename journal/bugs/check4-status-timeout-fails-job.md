# With one idle host cut off and another without its cache, a right job failed at random

Case: `check4-status-timeout-fails-job`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** From a login node, 2 of 10 such launches failed, 10 s late.

**Cause.** [The survey for workers](driver-rank-ssh-absent-cache.md) could be asked of the silent host, and no answer counts as workers.

**Fix.** After the poll, only hosts that have answered it are asked.

**Test.** `TestAfterThePollOnlyAHostThatAnsweredItIsAsked`, seen to fail.

**Tried and wrong.** Nothing else was tried.
