# Each step hung while storage stalled, though all that it needed was cached

Case: `farm-task-hangs-on-stalled-storage`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After `start`, a `treecache run` had neither started nor failed after 40 s.

**Cause.** The look for installs had no limit on its time.

**Fix.** After 10 s the step says that storage does not answer, and starts with what is cached.

**Test.** `TestAStepKeepsItsCachedEnvironmentWhileStorageFailsOrStalls`.
