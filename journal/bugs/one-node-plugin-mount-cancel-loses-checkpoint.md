# Since af6baa5f, scancel loses the checkpoint of a one-node job that has a Slurm plugin mount and uses treecache start
Case: `one-node-plugin-mount-cancel-loses-checkpoint`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A regression that loses work: `user-one-node-cancel-loses-checkpoint` is back for these jobs. slurm.md admits it, but the launch says nothing.

**Trigger.** `sbatch -N1 --image=DIR` (as uenv), `eval "$(treecache start)"`, `treecache run -- srun python3 train.py`, and `scancel`. Also `treecache run -- sh -c 'srun ...'`. The job need not read that mount through the cache.

**How it shows.** The cache dies with the script, and the rank saves nothing. 4 of 4 on Slurm 22.05 and 24.11; 8ddf5a4e and the control are right on both. After `start`, a plain `srun cat $TREECACHE_PREFIX/...` now gives `ELOOP` too, where 8ddf5a4e gave the data (22.05).

**Cause.** `stepCanServe` gives up the step for any mount that the probe lacks. The user's own steps do have this one; the probe probably lacks it because `slurmEnviron` drops the plugin's `SLURM_SPANK_*` variables. By the code, any passing failure of the probe has the same silent effect.

**Fix.** If the first trial step cannot serve, a second has the job's options for plugins, and the cache's step then keeps them. Only if that fails too does the cache take no step. So two passing failures of `srun` in a row still cost the step, with no message.

**Test.** `TestTheCacheOfOneNodeKeepsItsStepIfTheJobsPluginsLetThatServe` failed without the fix. The case is right in 5 of 5 runs.
