# `--older-than 6M` was read as six minutes
Case: `tools-prune-takes-months-for-minutes`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A version went a minute after it was replaced.

**Cause.** Times were lowered in case first.

**Fix.** A capital `M` is refused, and so is a negative `--older-than`.

**Cost.** Minutes need a small `m`.

**Test.** It has no test in the project yet. The case was right in its one run. The five runs that confirm a fix are still to do.
