# After a rack was lost, input that fitted the remaining caches used up its fetches, and healthy nodes got EIO

Case: `lost-rack-overfills-far-replicas`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** 16 neighbours of 80 nodes were lost, and the input took 59% of the caches that were left. About 900 fetches were repeated, and most healthy nodes got `EIO`.

**Cause.** An item's three far replicas were exactly opposite its first. So the rack's whole share landed on 16 other nodes, which evicted only copies while the rest had room.

**Fix.** [Far replicas go by the item's hash](../unequal-caches.md#far-replicas). The case now repeats about 180 fetches, which are of the chunks whose two copies were both in the rack.

**Test.** `TestWhatALostRackKeptIsSpreadThinly`, `TestARowOfALargeJobHasFewFarReplicas` and `TestInputThatFitsTheCachesThatALostRackLeavesIsFetchedOnceMore`.
