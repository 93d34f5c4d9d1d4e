# Securing ended for good once the job had fetched more than its caches keep

Case: `securing-ends-when-caches-shrink`. Status: fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** On a simulated clock, the caches shrank and grew again, as when a disk stalls. No file was secured afterwards.

**Cause.** Of the two signs of full caches, only one was waited out.

**Fix.** Both are.

**What is left.** A job whose input outgrows its caches waits to its end. To secure it all the same would take room from input that only just fits.

**Test.** `TestSecuringGoesOnOnceTheCachesKeepMoreThanWasFetched`.
