# If storage stalled as a job ended, the epilog passed its limit and drained the node
Case: `site-stalled-storage-at-end-drains-node`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It took `records` on storage, `KillWait=5` and `PrologEpilogTimeout=20`, as the manual advises.

**Cause.** No signal ended the listener, so each of the epilog's waits for it ran out in turn.

**Fix.** They share one deadline: twice the wait for ranks, plus 8 s. A limit of 10 s or less is still too short for such a stall.

**Test.** `TestTheEpilogsWaitsTogetherStayWithinSlurmsLimit` checks the deadline, but not that each wait uses it. The case was right 5 times of 5.
