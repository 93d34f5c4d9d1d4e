# A rank that came just before its node was served by the previous job's node
Case: `exec-joins-earlier-job-briefly`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The second job read the first one's input, and exited 0.

**Cause.** `exec` names only a directory, so nothing tells the jobs apart until the second `node` leaves its mark.

**Fix.** A rank waits 3 s for that mark if the node there has outlived what started it. [A later node is still missed](exec-joins-earlier-job-long-before-its-node.md).

**Test.** `TestANodeMayBeLeftOverOnceItsAncestorsHaveChanged`. The case was right 5 times of 5.
