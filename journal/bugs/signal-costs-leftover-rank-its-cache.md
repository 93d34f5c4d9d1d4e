# After a signal to a PBS job, a rank that the command left running lost its cache

Case: `signal-costs-leftover-rank-its-cache`. Group: `ending`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The rank got `ELOOP`, and `run` exited 1.

**Cause.** The launcher chose how to end from the hosts that had answered on their streams, and the signal had ended those.

**Fix.** It chooses after it has asked the silent hosts too.

**Test.** `TestARankThatIsLeftRunningKeepsItsCacheThoughItsHostHasLostTouch`, which kills the `ssh` itself.
