# A job that a rank submits inherits paths under the prefix, unless there is `--software`

Case: `launch3-rank-submits-prefix`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The later job took its input for missing, and both exited 0.

**Cause.** Only then do ranks get the shim for `sbatch`, since rule 4 leaves `PATH` alone otherwise.

**Fix.** If one of the user's variables holds the prefix, a rank gets a shim from the launch's directory on its host. `PATH` names it by way of the rank's own directory in `/proc`, as it does [a script's shims](neighbours-later-job-keeps-shim-path.md).
So it leads nowhere once the rank has ended. The rank must have been passed `TREECACHE_DIR`, as `srun` does.
It costs such ranks one more directory on `PATH`. Jobs that have the prefix only in arguments keep their `PATH`. [Some ways](sbatch-by-path-passes-prefix.md) still pass the shim by.

**Test.** `TestAJobThatARankSubmitsHasRealPathsInItsVariables`, seen to fail.

**Tried and wrong.** At first a rank that another had launched kept that one's directory too, and the later job inherited it.
The first fix used the shim in the mount, which [spoilt a `PATH`](check4-rank-shim-spoils-submit.md) and [failed with the front](check4-shim-path-dead-mount.md).
