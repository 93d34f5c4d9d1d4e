# When a node's front died, a job with only input took its files for missing, and exited 0
Case: `leads-down-node-reads-as-missing`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of earlier leads.

**How it showed.** `os.path.exists` was false for all 20 inputs, and `run` exited 0.

**Cause.** Ranks with no software were spared, and no process was left to count their errors.

**Fix.** [A mount that dies under ranks fails the job](../errors-fail-the-job.md), and so does [one that dies before unwrapped ones may come](clients2-dead-mount-stop-exits-0.md). With `treecache node` it is `node` that exits 1: a rank that `exec` has become keeps its own status.

**Test.** `TestAMountThatDiesFailsTheJobOnlyUnderRanks`. The case showed the bug on 4be865c, and is right now.
