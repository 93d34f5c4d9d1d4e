# Securing fetched 32 MiB into caches that keep 27
Case: `securing-outgrows-small-caches`. Status: fixed. It was never released.

**Found by** an independent tester (a model), with three caches of 16 MiB. No rank had an error.

**Cause.** The limit of a fifth was checked only between batches of 32 chunks.

**Fix.** A batch has no more items than there are chunks of room left.

**Test.** `TestSecuringTakesAFifthOfWhatCachesKeep` now allows one chunk's difference, and not 32. It was seen to fail.
