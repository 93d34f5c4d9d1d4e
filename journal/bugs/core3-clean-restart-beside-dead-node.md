# With one node of three lost, a clean restart of a second stops fetching for good

Case: `core3-clean-restart-beside-dead-node`. Section: 10. Status: open.

**Found by** an independent tester (a model) of the core.

**How it showed.** `node` was ended by SIGTERM between steps, and started again. SIGKILL is survived.

**Cause.** A node that ends with no ranks removes its ledger, and so comes back as rebooted. One voter cannot admit it.

**Fix.** None was tried, for lack of time. It could keep the ledger while peers still answer, but at a job's end the first nodes would then leave theirs behind.
