# An `--exclusive` job with `--hint=nomultithread` silently got no cache
Case: `site-nomultithread-gets-no-cache`. Group: `site-view`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `/treecache` was live storage on every node, on Slurm 22.05 and 24.11.

**Cause.** The prolog counted CPUs, and Slurm leaves out unused threads.

**Fix and cost.** Those of [site-partition-update-stacks-jobs](site-partition-update-stacks-jobs.md).

**Test.** `TestAJobsOwnSharingOutranksItsCPUsAndTheFile` and `TestAnOldSlurmIsAskedAboutAJobsSharingOnlyInDoubt`, which do not compile without the fix. The case was right 5 times of 5 on each release.
