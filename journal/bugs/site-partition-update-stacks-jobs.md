# Opening an exclusive partition by `scontrol update` let one job mount over another's `/treecache`
Case: `site-partition-update-stacks-jobs`. Group: `site-view`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The first job found 3 inputs, then none, and completed, on Slurm 22.05 and 24.11.

**Cause.** The prolog trusted `slurm.conf`.

**Fix.** The prolog goes by the job's own `OverSubscribe`. Slurm 22.05 does not give that to a prolog, so there it runs `squeue`, but only in doubt: the job lacks some CPUs, and has one for each core or is in an exclusive partition. It asks again after a timeout, for up to 5 minutes or what the prolog's limit allows. With no answer it goes by the file, as before.

**Cost.** On 22.05, one call to `slurmctld` from each node of such a job. That was not measured at scale, and a paused controller was not tried.

**Test.** `TestOnlyWholeNodesGetACacheInAPartitionThatStaffHaveOpened` failed on 22.05 without the fix. The case was right 5 times of 5 on each release.
