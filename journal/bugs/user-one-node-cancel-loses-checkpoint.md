# A cancelled job of one node lost its checkpoint
Case: `user-one-node-cancel-loses-checkpoint`. Group: `cancel`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Under `proctrack/cgroup`, a rank was killed a moment after its SIGTERM.

**Cause.** The cache ran in the batch step. When the script died, Slurm killed all of that step, and the lost mount killed the ranks in theirs.

**Fix.** The special case is deleted: the cache has a step on one node too. From Slurm 24.05 that step has `--external-launcher`.

**Wrong guesses.** An ordinary step was not enough. Beside one, a plain `srun` in a job with `--cpus-per-task` waits for ever on 24.11, which would have been a new bug on one node. `--external-launcher` had been rejected because one lost node ends its step on all, but that cannot matter here.

**Cost.** One step for each launch on one node, so for each task of an array. The ranks' first step is number 1. Where each step has a private `/tmp`, the batch script no longer sees the prefix, as in larger jobs.

**Test.** `TestTheCacheLastsAsLongAsItsRanksAndNoLonger`, jobs `one node`, and `TestAPlainSrunCountsItsTasksBesideTheCacheOfOneNode`.
The case fails at 3cbe8d6, and was right in 5 of 5 runs after the fix. The new tests have not been run without it.
