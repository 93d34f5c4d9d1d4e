# A job that a rank submits inherits paths under the prefix, unless there is `--software`

Case: `launch3-rank-submits-prefix`. Section: 6. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The later job took its input for missing, and both exited 0.

**Cause.** Only then do ranks get the shim for `sbatch`, since rule 4 leaves `PATH` alone otherwise.

**Fix.** None was tried, for lack of time. Ranks could get it wherever one of the user's variables holds the prefix.
