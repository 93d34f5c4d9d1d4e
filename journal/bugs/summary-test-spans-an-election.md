# A test compared two surveys of a job across an election
Case: none. Section: 13. Status: fixed.

**Found by** CI, under the race detector.

**How it showed.** `TestASummaryThatIsMergedOnItsWayUpIsThatOfEveryNodesStatus` got no root from `status`, and node 0 from the summary that it took next.

**Cause.** The test was wrong. It killed nodes 1 and 17, took for granted that neither was the root, and surveyed the job twice at once.
Node 1 is the first standby, and leads if node 0 stalls while 20 nodes start in one slow process. An election then fell between the surveys,
and each was true when it was taken. With the root killed on purpose, the same difference showed in 3 runs of 8. That node 1 led in CI's run is inferred: it left no log.

**Fix.** The test reads a new chunk after the losses, which only a root can give, and asks a node that knows that root. It now also kills the root on purpose,
and asserts which node is the root, where it used to accept none.

**Test.** That test, which an independent tester (a model) reviewed.

**Tried and wrong.** Twelve runs on two busy cores never moved the root. Starting node 0 late makes node 7 the root, and not node 1: the ledger's tree is not the stripe's.
