# On FUSE, `cp -a` of results into the working directory made the input there give `ESTALE`
Case: `copied-results-look-like-a-move`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The first fix of [the swapped clone](memory-swapped-clone-mixes.md) took any directory with a new mode or time for a moved one, once its parent had changed. No release had it.

**Fix.** A new change time counts only if no new modification time, mode or owner explains it.

**Test.** `TestOutputBesideAndAboveTheInputIsNotTakenForAMove`. The case was right in 5 of 5 runs.
