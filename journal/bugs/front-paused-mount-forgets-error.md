# A pause of the mount process made it forget an error
Case: `front-paused-mount-forgets-error`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A rank's `pread` failed, and `local` exited 0.

**Cause.** A look in `/proc` timed out during the pause, and was read as "has used no CPU", so the read passed for read-ahead.

**Fix.** Such timeouts count ticks, which a paused process misses. A look that gave nothing is not compared.

**Cost.** None measured.

**Test.** `TestAPauseOfTheMountProcessIsNotTakenForALookThatHangs`, which failed without the fix. The case was right in 5 of 5 runs.
