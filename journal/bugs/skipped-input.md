# A program swallowed `ESTALE`, and the job exited 0
Case: `skipped-input`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** `os.walk` found 1,196 of 1,200 images.

**Cause.** Nothing but the program knew of the error.

**Fix.** The front tells its supervisor of an error before the rank has it, and the job exits 1. See [errors-fail-the-job](../errors-fail-the-job.md).

**Test.** `TestEveryCommandFailsIfARankSwallowedAnError`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
