# Each new root waited the whole `--secure-after` again

Case: `securing-waits-anew-for-each-root`. Status: fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** On a simulated clock, a root that took over 50 s into a wait of a minute waited another minute. Roots that changed more often than that would never secure anything.

**Cause.** The wait began when a node became the root.

**Fix.** The first root notes in the ledger when it began. The job's instant would not do, since a long hold would use up the wait.

**Test.** `TestANewRootWaitsOnlyTheRestOfTheTimeBeforeSecuring`.
