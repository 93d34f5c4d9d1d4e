# In a batch job of one node, a plugin's mount in the script is empty under the prefix with exit 0, and a directory in place is refused
Case: `clients-one-node-script-loses-plugin-mount`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A regression since 3cbe8d6, and a silent wrong answer. The fix of `site-one-node-misses-own-mount` covers only FUSE.

**Promise.** B1, and slurm.md: there is no step if the script "has mounts that a step would lack, and the command is not `srun`".

**Trigger.** A SPANK plugin in the manner of uenv mounts a directory for the batch script (`sbatch --image=DIR`). The case builds a plugin of 12 lines; the real uenv was not run.

**How it shows.** `{treecache}/MOUNT` lists 0 of 3 files and `run` exits 0. `run --in-place /data -- cat ...`, which does not name the mount, is refused: "it would lose its step's mount". 4 of 4, on Slurm 24.11 and 22.05. 3cbe8d6 is right on both, and so is the control.

**Cause.** `hasOwnMounts` (`launch/beside.go`) counts only mounts with `user_id=UID`, so `stepSharesMounts` is never asked. The cache's step has lost the plugin's option, and serves the bare mount point. A script under `bwrap --tmpfs /tmp` likewise gets ENOENT under the prefix (one run), where 3cbe8d6 refused to start.

**Fix.** That of [`clients-one-node-term-trap-gets-no-cache`](clients-one-node-term-trap-gets-no-cache.md): the trial step prints its mounts, and must have one for each of the script's.

**Test.** `TestTheScriptOfOneNodeIsServedFromAMountThatStepsLack` failed without the fix. The case is right in 5 of 5 runs.
