# After `scontrol update` had forced sharing, one job mounted over another's `/treecache`
Case: `site-forced-sharing-stacks-full-jobs`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Two jobs each had all CPUs of one node. The first found 3 inputs, then none, and completed.

**Cause.** The prolog took a job with every CPU for alone, if `slurm.conf` did not oversubscribe its partition.

**Fix.** If such a job's own `OverSubscribe` is `YES`, the prolog asks Slurm for the partition's. `YES` alone is not enough: a job with `--oversubscribe` shows it also where nothing is shared, and must keep its cache. With no answer the prolog goes by the file.

**Cost.** One `scontrol` from each node of such a job. On Slurm 22.05, also one `squeue` from each node of every job that has all its CPUs. Neither was measured at scale.

**Test.** `TestAJobThatMayShareItsCPUsGoesByItsPartitionAsItIsNow`, and `TestOnlyWholeNodesGetACacheInAPartitionThatStaffHaveOpened`. The case was right 5 times of 5 on Slurm 22.05 and on 24.11. The variables of 26.05 are only in the unit test.
