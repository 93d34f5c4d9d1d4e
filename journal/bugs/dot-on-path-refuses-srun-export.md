# Since 1afbab37, srun build/solver is refused with . on PATH under sbatch --export=ALL,X=1
Case: `dot-on-path-refuses-srun-export`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A right line was refused.

**Cause.** The fix of [`slurm-path-search-differs`](slurm-path-search-differs.md) accepted only a bare `ALL`.

**Fix.** A list that keeps `PATH` is accepted, and so is a search that finds the working directory's own file.

**Test.** New rows of `TestSrunsProgramIsSoughtBelowPATHFirst` failed without the fix. The case is right 5 of 5.
