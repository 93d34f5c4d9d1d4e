# A directory that was swapped and put back during a save gave a confirmed snapshot with the other version's bytes
Case: `truth-rollback-spoils-save`. Group: `weak-proof`. Status: fixed.

**Found by** an independent tester (a model).

**Cause, fix and test.** Those of [the spoiled memory](memory-rollback-poisons-memory.md). The changelog says how to check an earlier snapshot.

**Runs.** The case swaps without a pause, so every save now fails, as it should. Its script needs one that succeeds, and ended as "not run" 5 times. With one more save after the swapping, it shows the bug at 3cbe8d6, and was right in 5 of 5 runs.
