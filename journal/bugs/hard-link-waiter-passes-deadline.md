# In place, a read that waited for ranks reading through another hard link took 40 s
Case: `hard-link-waiter-passes-deadline`. Group: `deadline`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It needed storage to stall twice.

**Cause.** In place, a waiter was matched only by its path.

**Fix.** It is also matched by its inode number, which `/proc` shows from Linux 5.14.

**Test.** `TestOnlyAReadOfTheSameFileThatReachesARequestsPagesWaitsForIt`. The case is right 5 of 5.
