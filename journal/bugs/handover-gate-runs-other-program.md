# While `/treecache` was given back, any name in a covered directory looked like a directory
Case: `handover-gate-runs-other-program`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A monitor ran the next program on its `PATH`. It came with [the handover](../giving-back.md).

**Cause.** The gate answered lookups as the trap does.

**Fix.** A gate holds every call.

**Test.** `TestAHoldKeepsCallersOfThePrefixAndItsCoversWaitingUntilItEnds`. The case was right 5 times of 5.
