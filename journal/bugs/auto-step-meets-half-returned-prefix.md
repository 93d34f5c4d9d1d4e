# A step that began as `/treecache` was given back got two views
Case: `auto-step-meets-half-returned-prefix`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its ranks read `old` on some nodes and `new` on others, or the job was cancelled.

**Cause.** Each host left by its own timer.

**Fix.** All hosts hold new callers, and then all detach or all resume. See [the handover](../giving-back.md).

**Test.** `TestAllHostsGiveThePrefixBackOrNone` and `TestAHoldKeepsCallersOfThePrefixAndItsCoversWaitingUntilItEnds`. The case was right 5 times of 5.
