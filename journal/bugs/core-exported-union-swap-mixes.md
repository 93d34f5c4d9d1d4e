# Behind an export of mergerfs, a data set that was swapped gave a mixture of both versions
Case: `core-exported-union-swap-mixes`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** mergerfs numbers directories by path, so the old listing vouched for the new subdirectory.

**Fix.** That of [the swapped clone](memory-swapped-clone-mixes.md).

**Test.** `TestNothingIsTakenFromBelowADirectoryThatWasMovedAndPutBack`, seen to fail without the fix. The case was right in 5 of 5 runs.
