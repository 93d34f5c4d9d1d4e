# A 50 ms remount behind the server still left a lasting "not found"

Case: `proof2-brief-outage-becomes-missing`. Section: 3. Status: fixed.

**Found by** an independent tester (a model) of the first fixes of the root's proof.

**How it showed.** With `--storage-ops 500`, a few of 1,200 files were missing for good.

**Cause.** The whole outage fitted between a lookup and the stat that proved it, which waited for the budget.

**Fix.** On storage that goes by paths, both are paid for before the first, and so it is for a listing. An outage that fits between two successive calls still passes.

**Test.** `TestNoWaitForTheBudgetLiesBetweenAMissAndItsValidation`, seen to fail without the fix.
