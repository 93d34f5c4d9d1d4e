# In a job of two nodes, a reused job file served the ended job's snapshot

Case: `final4-reused-job-file-serves-old-snapshot`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the final code.

**How it showed.** The hosts were ended one after the other, and the job file was used again. A new file was "not found", and both nodes exited 0.

**Cause.** The first host [kept its ledger](core3-clean-restart-beside-dead-node.md), and half of a job is enough to admit the rest.

**Fix.** A host that has half of the nodes or more keeps none. Only one host of a job that ends can keep any.

**Test.** `TestHalfOfAJobLeavesNoLedgersBehind`, seen to fail without the fix.
