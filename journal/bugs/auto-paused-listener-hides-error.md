# With a listener paused, a rank's error went unheard
Case: `auto-paused-listener-hides-error`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A rank found 3 of 6 files, and `run` exited 0.

**Cause.** The host's news goes through its listener, and a silent host was taken for one that is down.

**Fix.** A silent host on which anything has read fails the job. If the host cannot know that the launcher has heard of its use, it ends the job itself. See [the rule](../errors-need-a-reporter.md).

**Cost.** A right job fails too, if a host that it has used cannot be asked at the end.

**Test.** `TestAtACentreAnErrorFailsTheJobThoughItsListenerIsPaused`, which failed without the fix. The case was right in 5 of 5 runs.
