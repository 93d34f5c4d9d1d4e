# With an LD_PRELOAD that needs LD_LIBRARY_PATH, a one-node job cannot start, and one host down stops every rank

Case: `launch2-preload-stops-job`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The loader could not find a profiler's own library for our shells.

**Cause.** Those shells drop `LD_LIBRARY_PATH`, to keep off storage, but kept `LD_PRELOAD`.

**Fix.** They drop both. The shell that waits for a late host searches the system's directory first, and then the launcher's own `LD_LIBRARY_PATH`.

**Test.** `TestAPreloadedLibraryFindsWhatItNeedsOnTheWayToRanks`, seen to fail.

**Tried and wrong.** `env -u LD_PRELOAD` cannot go first, since `env` would itself search storage from every rank.
