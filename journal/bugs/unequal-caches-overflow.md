# If a few nodes had most of the cache space, input that fitted was fetched three times, and then gave EIO

Case: `unequal-caches-overflow`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** 2 nodes had 1 GiB and 22 had 32 MiB. The input took 43% of that. About 950 fetches were repeated, and reads failed from the fourth epoch.

**Cause.** Every node got an equal share of the items, and most items had only small nodes among their nine replicas.

**Fix.** [Shares go by room](../unequal-caches.md), from when the smallest cache is on its way to filling.

**Test.** `TestInputThatFitsUnequalCachesIsFetchedOnce`, `TestUnequalCachesKeepEqualSharesOfASmallInput` and `TestSharesGoByRoomOnceTheRingIsWeighed`.
