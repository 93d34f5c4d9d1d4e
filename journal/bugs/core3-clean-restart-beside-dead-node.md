# With one node of three lost, a clean restart of a second stops fetching for good

Case: `core3-clean-restart-beside-dead-node`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** `node` was ended by SIGTERM between steps, and started again. SIGKILL is survived.

**Cause.** A node that ends with no ranks removes its ledger, and so comes back as rebooted. One voter cannot admit it.

**Fix.** As it ends, `node` calls the other nodes' ports. If those that stay open for 3 s have a majority only with its own nodes, it keeps its ledger, just as a killed one does. Elections and the ledger are unchanged.
It cannot tell this from a job that is being ended slowly, host by host. One host then takes 3 s longer, and leaves its ledger in `/dev/shm` until one of the user's nodes starts there an hour or more later.
A job of over 64 nodes makes no such calls, so it is still stopped if it has lost all but a bare majority and then restarts one of those. A frozen node's port counts as open.

**Test.** `TestANodeThatTheMajorityNeedsIsRestartedInGoodOrder`, seen to fail.

**Tried and wrong.** At first it looked only after it had cleaned up, and took the ledger's lock anew to remove it. `TestNoSecondLedgerCountsFromZero` then failed, most likely since an ending child still held that lock. To keep every ledger would let a used job file start an old snapshot again.
