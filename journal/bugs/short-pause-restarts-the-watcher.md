# A pause of 3 s let a read on a hung node last 40 s

Case: `short-pause-restarts-the-watcher`. Status: fixed.

**Found by** an independent tester (a model), who froze all processes at random under the tests, and wrote the fix.

**Cause.** The watcher took any delay of over 2 s for a suspension, and began its count of 22 s again. The mount process moves its deadlines only after 20 s. With repeated pauses the read never ended.

**Fix.** The watcher begins again only after a delay that can be such a suspension.

**Test.** `TestAShortPauseDoesNotRestartAWatchersCount`. The case's read now ends after 26 s.
