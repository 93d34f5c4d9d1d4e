# A step ran what `pip` had replaced
Case: `reinstall-between-steps-runs-old-code`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** After `start`, the second step imported the old version.

**Cause.** Every step saw the environment as it was at `start`.

**Fix.** Each step checks its environments' install directories, and runs from storage if one has changed. See [only-the-program](../only-the-program.md).

**Test.** `TestOrdinaryJobsAreTheSameWithAndWithoutTheCache`, job `install_between`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
