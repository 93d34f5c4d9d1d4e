# From Slurm 24.05, `treecache run -- env ... srun` starts the wrong number of ranks, or waits for ever, if `env` sets or removes one of srun's variables
Case: `review-env-before-srun-changes-rank-count`. Group: `past-the-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Four ranks ran in place of two, or none started.

**Cause.** The count came from treecache's own environment.

**Fix.** `cmdline.Surroundings` applies each `env` before the launcher. It does not read `env -S`.

**Test.** `TestOnlyALineThatSlurmWouldHoldGainsACount` failed without the fix. The case is right 5 of 5.
