# After `start`, right runs failed if two idle nodes went down seconds apart

Case: `run-fails-when-two-idle-nodes-go`. Group: `ending`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** A run read its file, waited 32 s, and exited 1.

**Cause.** It waited for the barrier under way and then for its own, each of which took 23 s, but allowed 32 s in all.

**Fix.** A run, and an agent, wait for as long as the other end shows every 5 s that it is still judging.

**Test.** `TestARunWaitsForItsVerdictWhileItsJudgeLives`.
