# A job was killed if the centre's prolog was slow on half of its nodes
Case: `site-slow-prolog-cancels-job`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its script's first use of `/treecache` waited 20 s.

**Cause.** Slurm starts the script when the first node's prolog ends, before most voters exist.

**Fix.** The packaged `PrologFlags` has `DeferBatch`, and `doctor` warns without it. A centre that is installed already must add it. Every batch script then waits for all of its nodes' prologs.

**Test.** `TestAScriptDoesNotUseThePrefixBeforeAllPrologsHaveEnded`. The case was right 5 times of 5.
