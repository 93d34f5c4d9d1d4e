# A TREECACHE_ variable given to one srun only is used for the cache that a later srun starts, which cancels a right job
Case: `site-earlier-step-variable-cancels-job`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model). A right job fails, with a message. A regression of fc4f2d83. Promises S4, S7.
**Trigger:** under `salloc` on a login node: `TREECACHE_PATH=/raw srun true; rmdir /raw; srun cat /treecache/...`.
**Shows:** "the job's cache cannot start: TREECACHE_PATH: stat /raw", and the job is cancelled, 3 of 3. The control and ee62eeb2 pass.
**Cause:** `sendVariables` sends nothing for an srun with no variables, so the earlier step's file stays. (It also has mode 777.)
**Fix to try:** put the step's number in the file, and use it only for that step.

**Fix.** The fix of `site-direct-srun-ignores-variables`, which caused this, was undone. The case is right in 5 of 5 runs. It has no test in the project.
