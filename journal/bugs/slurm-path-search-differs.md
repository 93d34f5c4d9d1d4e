# `srun bin/solver` runs another program under treecache than without it
Case: `slurm-path-search-differs`. Group: `past-the-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Plain `srun` ran the solver below a directory of `PATH`, and the wrapper that in the working directory.

**Cause.** The wrapper searched as a shell does.

**Fix.** The launcher searches `PATH` once, and gives the whole path. If `--export` may give ranks another `PATH`, it refuses a line that could mean two files.

**Test.** `TestSrunsProgramIsSoughtBelowPATHFirst` failed without the fix. The case is right 5 of 5.
