# A read of stalled storage took 32 s if three mount processes hung in turn
Case: `front-death-passes-deadline`. Group: `deadline`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `EIO` came 2 s late.

**Cause.** Each new front gave a request that was out of time another second.

**Fix.** Only the first does. A front that dies between two requests of one call was not tried, and stays in the known issues.

**Test.** `TestARequestThatIsOutOfTimeGetsOnlyOneLastChance`. The case is right 5 of 5, but that proves little: here it froze the second front before that was ready, and 3cbe8d6 passed too. With 0.5 s before each freeze, the read took 31.9 s without the fix (one run), and at most 29.3 s with it (5 of 5).
