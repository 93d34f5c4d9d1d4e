# A job that the command submitted had a changed variable, or lost the stable prefix
Case: `clients-resubmitted-job-differs`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** An exported `name` reached the next job with another value. With only input cached, that job was told that the stable prefix was taken.

**Cause.** The ranks' `sbatch` shim looped over `name`. And the next batch script had inherited a rank's variables, so it was taken for a rank that still used the prefix.

**Fix.** The loop has a name of its own. `TREECACHE_GIVEN_IN` goes with the prefix and names the scheduler's job, and a process of another job is no user of that prefix. The `sbatch` of a script under `run` now also takes the prefix and the cache's variables away.

**Test.** `TestAJobThatTheCommandSubmitsRunsAsTheFirstDid` and `TestAJobThatAScriptSubmitsIsGivenNothingOfTheCache`, seen to fail without the fix.
