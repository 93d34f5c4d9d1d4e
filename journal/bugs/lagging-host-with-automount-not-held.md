# A lagging host was not held if it mounted its storage on demand

Case: `lagging-host-with-automount-not-held`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It admitted ranks at once, and one read its own new bytes through the cache.

**Cause.** [The fix for lagging hosts](lagging-host-writes-pass-for-old.md) went by the host's own table of mounts.

**Fix.** The plan says whether the view has such storage.

**Test.** `TestWhatAHostWithALaggingClockWritesIsNotTakenForOld` checks the plan. Only the case mounts late.
