# At a site, a right job failed for a node that went down after its ranks had ended

Case: `site-job-fails-for-finished-node`. Group: `ending`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** `srun` exited 0, and `run` said that there was no word from that node.

**Cause.** `Judge` asked for word from every host that had been used, and not only from those that `NeedsWordFrom` names.

**Fix.** It uses `NeedsWordFrom`, which is the manual's rule.

**Test.** Its row in `TestEachFixedBugOfAJobsVerdict`.
