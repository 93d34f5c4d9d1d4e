# A rank's `sbatch`, called by its resolved path, spoilt the later job's `PATH`

Case: `check4-rank-shim-spoils-submit`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The later job lost the first entry of its `PATH`, and ran another program.

**Cause.** [A fix](launch3-rank-submits-prefix.md) named the shim in the mount by way of `/proc`, and the shim took only the resolved part of that off `PATH`.

**Fix.** Such ranks now get the launcher's own kind of shim, from their host's directory, which drops whole entries.

**Test.** `TestAJobThatARankSubmitsHasRealPathsInItsVariables`, seen to fail.

**Tried and wrong.** Symlinks, as a script has, would resolve to a program of another name. So these are hard links.
