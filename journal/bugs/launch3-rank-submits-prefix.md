# A job that a rank submits inherits paths under the prefix, unless there is `--software`

Case: `launch3-rank-submits-prefix`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The later job took its input for missing, and both exited 0.

**Cause.** Only then do ranks get the shim for `sbatch`, since rule 4 leaves `PATH` alone otherwise.

**Fix.** A rank also gets the shim if one of the user's variables holds the prefix. `PATH` names it by way of the rank's own directory in `/proc`, as it does [a script's shims](neighbours-later-job-keeps-shim-path.md).
So it leads nowhere once the rank has ended, and a rank that reads only input is not taken for one with software in the cache.
It costs such ranks one more directory on `PATH`. Jobs that have the prefix only in arguments keep their `PATH`. [Some ways](sbatch-by-path-passes-prefix.md) still pass the shim by.

**Test.** `TestAJobThatARankSubmitsHasRealPathsInItsVariables`, seen to fail.

**Tried and wrong.** At first a rank that another had launched kept that one's directory too, and the later job inherited it.
