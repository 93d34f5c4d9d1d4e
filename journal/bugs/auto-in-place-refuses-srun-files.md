# At a site installation, `treecache run --in-place . -- srun` starts no rank if srun has a relative `-o` or `-i`, even one outside the cached directory
Case: `auto-in-place-refuses-srun-files`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "Slurmd could not connect IO".

**Cause.** Slurm was given the covered directory, to find relative files from.

**Fix.** Where ranks start in srun's own directory and that is covered, the files on the line get their whole paths. Those in variables such as `SRUN_OUTPUT` do not.

**Test.** `TestSrunsFilesAreNotSoughtFromACoveredDirectory` failed without the fix. The case is right 5 of 5.
