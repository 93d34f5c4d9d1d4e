# A frozen heterogeneous job that replaced its comment ran live code
Case: `het-job-loses-freeze-with-comment`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The script ran in one part, and only another had links. It exited 0.

**Cause.** Only the first line of `squeue` with the mark gave names.

**Fix.** Every such line does.

**Test.** `TestEachPartOfAJobGetsNames`.
