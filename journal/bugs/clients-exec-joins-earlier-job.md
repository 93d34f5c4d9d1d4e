# A job's ranks were served by an earlier job's nodes
Case: `clients-exec-joins-earlier-job`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A second job with the same `--dir` read the first one's input, and exited 0.

**Cause.** `exec` names only a directory, and joined whichever node held it.

**Fix.** A node notes its plan and its scheduler's job there, and `exec` refuses another job's. Where the scheduler does not tell them apart, the second `node` leaves a mark that stops all further ranks, the first job's too. A rank that comes before that mark is still served, but its `node` exits 1.

**Test.** `TestNoRankJoinsANodeThatMayBeAnotherJobs`, seen to fail without the fix.

**Tried and wrong.** I did not end a node whose output is hung up, as the tester proposed: a dropped ssh would then take the cache from running ranks.
