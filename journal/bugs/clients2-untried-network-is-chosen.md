# The launch chose a fast network that a slow seed had never tried
Case: `clients2-untried-network-is-chosen`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A seed whose second link was dead, and which logged in a second late, could find no root, and its rank did not start.

**Cause.** Every seed counted as reached, since each was meant to have a child that tried it.

**Fix.** A network works on a host only if a try over it, by that host or of it, succeeded. Seeds try each other. A host that joins after the choice still must have the chosen network.

**Test.** `TestANetworkIsNotTakenOnTrustForASeedThatNobodyHasTried`. It uses a new field, so it was the case that was seen to pass only with the fix.
