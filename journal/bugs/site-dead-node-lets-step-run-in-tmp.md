# While a node of the job was down, a step from a cached directory ran in `/tmp` and exited 0
Case: `site-dead-node-lets-step-run-in-tmp`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The tasks on healthy nodes found no input.

**Cause.** The `SrunProlog` took any failure of `sbcast` to mean that the job shares its nodes.

**Fix.** Only "No such file or directory" means that, and not even that on a node where the job has a helper.

**Cost.** On shared nodes, a step under `/treecache` is refused if `sbcast` fails for another reason.

**Test.** `TestAStepIsRefusedItsCachedDirectoryThoughANodeCannotBeTold`, and `TestOnlyAMissingDirectoryShowsThatAJobHasNoHolders`, which failed without the fix. The case was right 5 times of 5 on Slurm 24.11. Under `salloc` on the login node, the step failed with the reason in one run of one.
