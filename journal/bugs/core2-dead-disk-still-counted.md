# Copies that a node had lost with its disk were never made again
Case: `core2-dead-disk-still-counted`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** After one node's disk failed, later reboots of its neighbours cost 13 to 17 of 48 files a fetch.

**Cause.** The store dropped what it could not read, and told nobody. What nobody had read still counted as a copy.

**Fix.** Once a kept copy is found damaged or unreadable, the node is distrusted, as one that keeps rebooting is. It hands its copies on, and keeps only what no other has room for.
That lasts as long as its cache process, so one passing read error costs some copying.

**Test.** `TestAReplicaThatHasLostACopyHasItMadeAgainElsewhere`, seen to fail without the fix. `TestADiskThatFailsOrLiesGivesMissesAndIsUsedAgain` checks that a read error counts.

**Tried and wrong.** I first planned to read the whole disk after an error, and drop what failed. In a short outage that would have thrown away good copies, some of them the last.
