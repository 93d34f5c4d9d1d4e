# A job that a rank had submitted could not start the cache
Case: `review-chained-job-refused`. Section: 6. Status: fixed.

**Found by** an independent tester (a model) of the code, by review.

**How it showed.** `treecache run -- srun true` said that each rank would start a cache of its own.

**Cause.** `sbatch` passes on the variables that give a step's size.

**Fix.** A command is no rank if the job's script began with the same variables of a launch as it has.

**Test.** `TestAJobThatARankHasSubmittedIsNoRank`, seen to fail without the fix.
