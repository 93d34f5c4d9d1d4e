# Following a trace, every node asked storage about a directory that had since been excluded
Case: `operator2-trace-walks-excluded`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Each of 5 hosts made 1,004 storage operations while its ranks slept.

**Cause.** The mount shows that directory as a symlink to storage, and the lookups ahead of ranks followed it.

**Fix.** A trace is not followed into what is excluded.

**Test.** `TestATraceIsNotFollowedIntoWhatHasSinceBeenExcluded`, seen to fail without the fix.
