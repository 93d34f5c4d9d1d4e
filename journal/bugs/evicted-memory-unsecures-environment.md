# A secured job lost that protection with its launch memory

Case: `evicted-memory-unsecures-environment`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Another job evicted the memory, and a late import then gave `ESTALE`.

**Cause.** A remembered file was only looked at, and its bytes stayed in the memory on storage.

**Fix.** Securing now uses [the root's one walk](../long-jobs.md#one-walk).

**Test.** `TestASecuredEnvironmentOutlastsItsLaunchMemory`.
