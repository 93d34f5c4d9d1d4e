# On storage that takes over half a second for a call, a root whose own mount has failed never hands over, and healthy nodes get EIO
Case: `history-broken-root-stays-on-busy-storage`. Group: `bad-root`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** At 0.6 s a call, a root with a failed mount found no heir.

**Cause.** A rival's stat had to answer within 0.5 s.

**Fix.** It has 4 s. The root then gets 2.5 times the rival's time before it gives way or hedges.

**Test.** `TestACheckupPassesOnSlowStorage`. The case is right in 5 of 5 runs, with data after about 8 s.
