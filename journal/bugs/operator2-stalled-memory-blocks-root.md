# A stalled home stopped the root from fetching any software, once one node had ended
Case: `operator2-stalled-memory-blocks-root`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A rank waited 25 s for a script on healthy storage, and was killed.

**Cause.** The roster was written to the home under a lock that every fetch of software takes.

**Fix.** The keys are taken under the lock, and written outside it.

**Test.** `TestNoFetchWaitsForARosterThatIsBeingSaved`, seen to fail without the fix.
