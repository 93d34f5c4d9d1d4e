# If the first host's cache is larger than the others', one pass in order over large input gives EIO
Case: `input-uneven-caches-fail-one-pass`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** The root took its own cache for everyone's.

**Fix.** Each survey brings every node's real room, and the window goes by the smallest. See [the design and its cost](../fetch-budget.md).

**Test.** `TestALargeRootLeavesNoSlowNodeBehindTheOtherCaches`.

**Runs.** Right 5 of 5. One more ended with "the rig failed or timed out", on an overloaded machine.
