# One dead link between the head of a stripe and the root gives that node `EIO`
Case: `recovery-one-dead-link`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of recovery from faults.

**How it showed.** Its ranks get `EIO` after 25 s, though it reaches every other node.

**Cause.** A head has no source but the root.

**Fix.** A node near the top of a tree that has given the root up asks another member of the ledger, who goes straight to the root for that item (`route/detour.go`). It costs that node a hop.
The member's request takes no place in its window, which may be full of items that wait for the very node that is asking.

**Test.** `TestAHeadThatAloneCannotReachTheRootMakesADetour` and `TestADetourEndsWhenTheRootIsLostAndAnotherLeads`, both seen to fail, and the `dead-link` scenario of `tcfault`.

**Tried and wrong.** A first design sent the member's request as a hedge. A hedge is not asked again when its link is lost, and its failures are ignored.
