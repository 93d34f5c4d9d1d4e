# If the mount process is killed as the ranks end, the report says that the cache "did NOT serve this job", though it served all of it

Case: `report-denies-use-after-late-restart`. Status: fixed.

**Found by** an independent tester (a model), whose note follows. Its fix is only a suggestion.

- Kind: other broken promise
- Needs: an ordinary fault (a mount process that dies in the last moment of a job of one node)
- Promise: monitoring.md, the report says that only "if they read nothing through the cache". architecture.md, the supervisor "keeps the counts for the report".
- Shows: a rank reads 20 MiB, and the mount process is killed as it ends. Got: "ranks read no file through it", advice to change the flags, and no row of faults. The status is 0. 3 of 3 runs. If the rank goes on for 3 s, the report never says so, in 15 launches. A killed cache process gave the same in 1 of 2 launches.
- Cause: the counts come from asking the live mount process (`OpReport` in mount/client/client.go). While there is none they are taken for zero. Inferred.
- Fix: read the counts from the connection's state and the restart notes, or wait for the new process. Treat no answer as unknown.

**Fix.** The cause was as inferred, and a new mount process also answered with zeros until it had the mount. Both now say `uncounted`. The report asks again for up to 3 s, and then says that it is not known.

**Cost.** A job ends up to 3 s later if a node's cache process answers and its mount process does not.

**Tests.** `TestAProcessThatDiesAsRanksEndDoesNotMakeTheReportDenyTheirReads`, which failed without the fix, `TestANodeThatGaveNoCountsIsNotTakenForUnused` and `TestTheReportWaitsOnlyALittleForAProcessThatIsBeingReplaced`.
