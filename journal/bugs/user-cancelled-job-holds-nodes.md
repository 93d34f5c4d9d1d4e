# A cancelled job's cache held its nodes until `KillWait`
Case: `user-cancelled-job-holds-nodes`. Group: `cancel`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The nodes stayed COMPLETING, and each kept a dead mount. So did any job that ended after `start` with no `stop`.

**Cause.** Slurm kills the launcher's sruns with the batch step, and does not close their tasks' input. Agents ignored SIGTERM, and waited for that input to end.

**Fix.** After SIGTERM an agent asks its launcher for a beat each second, and takes four missed ones as the end of its input. It then lingers for ranks as before, and clears the dead launcher's directory.

**Wrong guesses.** SIGTERM alone cannot end the cache, since `scancel --signal=TERM` leaves the job running. Beats all the time would be 9,600 messages a second for nothing.

**Cost.** The nodes are free 4 s and the lingering time after the signal. A launcher that is stopped for 4 s after a SIGTERM loses its cache if no rank is running.

**Test.** `TestTheCacheLastsAsLongAsItsRanksAndNoLonger`, jobs `four nodes`, and `TestACacheOutlivesASIGTERMAfterWhichItsJobGoesOn`. `TestRanksKeepTheCacheWhileTheyHandleScancel` failed as soon as the test centre had cgroups.
The case fails at 3cbe8d6, and was right in 5 of 5 runs after the fix. The new tests have not been run without it.
