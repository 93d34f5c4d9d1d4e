# `--older-than 6M` was read as six minutes
Case: `tools-prune-takes-months-for-minutes`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A version went a minute after it was replaced.

**Cause.** Times were lowered in case first.

**Fix.** A capital `M` is refused, and so is a negative `--older-than`.

**Cost.** Minutes need a small `m`.

**Test.** `TestMonthsAreNotTakenForMinutes` fails at 3cbe8d6. The case is right in 5 of 5 runs.
