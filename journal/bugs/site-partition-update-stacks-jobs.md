# On Slurm 22.05, opening an exclusive partition by `scontrol update` lets one job mount over another's `/treecache`
Case: `site-partition-update-stacks-jobs`. Group: `site-view`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** It showed on 22.05 and 24.11.

**Cause.** The prolog trusted `slurm.conf`.

**Fix.** In part: the prolog goes by `SLURM_JOB_OVERSUBSCRIBE`, which mends 24.11. Slurm 22.05 does not set that. Asking `slurmctld` from every node of every job would, and was not tried.

**Test.** `TestAJobsOwnSharingOutranksItsCPUsAndTheFile`, which does not compile without the fix. The case was right 5 times of 5 on 24.11.
