# A cancelled or leftover rank's own `run` was refused

Case: `last4-cancelled-rank-loses-run`, `last4-leftover-srun-rank-loses-run` and `last4-leftover-run-in-place`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the last fixes.

**How it showed, and its cause.** See [the fix that caused it](launch4-next-stage-gets-old-snapshot.md).

**Fix.** That is undone, and its bug is open again.

**Test.** None: the code is as it was.
