# In a Slurm job of one node, a command under sg or newgrp is denied the cache that its own `treecache run` has started
Case: `one-node-job-under-sg-is-refused`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "permission denied" under the prefix. 3cbe8d6 was right.

**Cause.** The cache of one node had moved into a step, which has the job's group.

**Fix.** It is the launcher's child again if the script's user or group is not the job's (`stayBesideScript`).

**Cost.** Such a cache ends with its script, as in 3cbe8d6, even if ranks are still saving their work. An `srun` line is not affected.

**Test.** `TestTheScriptOfOneNodeIsServedWithItsOwnGroupAndMounts` failed without the fix. The case is right 5 of 5.
