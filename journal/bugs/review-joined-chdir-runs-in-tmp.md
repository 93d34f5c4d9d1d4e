# `srun -D{treecache}DIR` started the ranks in /tmp
Case: `review-joined-chdir-runs-in-tmp`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the code, by review.

**How it showed.** Slurm could not enter the directory, and the job exited 0.

**Cause.** A second, simpler walk of the options looked for the directory, and knew no joined value.

**Fix.** The one walk that finds the program finds the directory, also in `-lDDIR` and `--chd=DIR`.

**Test.** `TestOnlyTheWorkingDirectoryIsChanged`, and `TestSrunsDirectoryIsTheOnlyWordThatIsRewritten`, seen to fail without the fix.
