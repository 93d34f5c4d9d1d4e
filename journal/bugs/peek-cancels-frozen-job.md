# A look into a frozen job by `srun --jobid` cancelled it

Case: `peek-cancels-frozen-job`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** At a site, its owner ran a program under `/treecache` in the job from the login node. The job ended, "since the job shares its nodes". a7cbcbe9 was right.

**Cause.** The check of a bare `srun` runs where that does. A login node has no site job, which it took for shared nodes.

**Fix.** Only an `srun` that the job itself has started is checked.

**Test.** `TestALookIntoAFrozenJobFromOutsideDoesNotCancelIt`.
