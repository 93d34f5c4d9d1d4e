# One keeper with a slow link gives other nodes `EIO` in the second epoch
Case: `recovery-slow-keeper`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** 25 of 132 files failed, though they had fetches left.

**Cause.** A search waits for a slow holder until the hedge budget lets it go, whatever the deadline of the rank.

**Fix.** A search that a rank has waited 2 s for ends, at no charge to that budget, once all who owe it an answer have stepped back. The item is then fetched again: 53 of the case's 132 files were.
The root still waits for an item that has no fetch left.

**Test.** `TestRanksDoNotWaitForTheOnlyCopyOnALinkThatIsKnownToCrawl`, seen to fail.

**Tried and wrong.** The tester proposed 8 s. But a rank's node waits, and then the root waits twice, for keepers and for members, which would make 24 s.
