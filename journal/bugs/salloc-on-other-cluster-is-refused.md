# Under `salloc --clusters=OTHER`, plain `srun` works, but `treecache run -- srun` fails with "Invalid job id"

Case: `salloc-on-other-cluster-is-refused`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: a rare set-up (one login node for several Slurm clusters)
- Promise: `treecache run -- srun ...` works under `salloc` (docs/user-guide.md).
- Shows: expected the file's content; got "ask Slurm for the nodes of job 1". 3 of 3 runs; the control passed 3 of 3. Slurm was real, with wrappers that played the login node's own cluster.
- Source: in Slurm 24.11 and later, `salloc` sets `SLURM_WORKING_CLUSTER`, which only `srun` reads (src/salloc/salloc.c, src/srun/srun.c). `squeue`, `sinfo` and `scontrol` read only `SLURM_CLUSTERS`, which `salloc` does not set.
- Cause: `slurmAllocation` in internal/launch/hosts/slurm.go asks the default cluster about the job's ID. Proved by the control. If that cluster has a job with the same ID, its nodes would be taken. `slurm.own` in internal/launch/submit/slurm.go asks the same cluster. Those two are inferred.

**Fix.** Questions about the job go to the cluster that the variable names, but not from a node. Before 23.11 Slurm sets it in every batch script, and to name a cluster there would need an accounting database. Two real clusters were not run.

**Test.** `TestAnAllocationOnAnotherClusterIsAskedForThere`.
