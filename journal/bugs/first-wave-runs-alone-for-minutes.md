# A first wave that goes on reading from idle storage keeps all other nodes waiting

Case: `first-wave-runs-alone-for-minutes`. Status: fixed.

**Found by** an independent tester (a model) of [the hold's rule](../one-hold.md).

**How it showed.** One rank had 32 threads reading small files 40 ms away. The other nodes waited over 70 s, with no message. Before 641492f0 they waited 16 s.

**Cause.** The watch counted items under way, and could not tell a queue from a trickle.

**Fix.** It also ends after 15 s in which no more than four items at a time have waited over 2.5 s. Waves cannot pile up by that, since each makes the waits longer. If the first wave does queue for 25 s, the user is told why the others wait.

**Test.** `TestRanksThatGoOnReadingFromIdleStorageDoNotKeepTheNextWaveWaiting`, and `TestNoWaveStartsWhileTheLastStillLoads` for the other side.
