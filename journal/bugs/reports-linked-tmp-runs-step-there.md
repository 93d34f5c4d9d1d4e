# Where `/tmp` is a symlink, a step from a cached directory ran there and exited 0
Case: `reports-linked-tmp-runs-step-there`. Group: `site-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The step found no input.

**Cause.** The hooks compared the real path with `/tmp`.

**Fix.** They compare with the directory that `/tmp` leads to.

**Cost.** None.

**Test.** `TestAStepIsRefusedWhereTmpIsALink`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
