# One shuffled pass through `mmap` over input that outgrows the caches kills the ranks with SIGBUS, with no fault
Case: `history-one-mapped-shuffled-pass-fails`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** All that the kernel read around a page fault counted as a rank's demand.

**Fix.** That takes only first fetches. Otherwise it is turned down, and the kernel asks for the one page. A first mapped pass took 127 s where it had taken 17. See [the design and its cost](../fetch-budget.md).

**Test.** `TestPiecesFollowTheRanksCallAndNotTheKernelsRequest` and `TestAKernelsGuessTakesOnlyAFirstFetch`.

**Runs.** Right 3 of 3. Two more ended with "the rig failed or timed out", on an overloaded machine. The slower pass may be why. It was later right 5 of 5. `TestOneShuffledPassByPageFaultsGivesNoError` replaces the script, and fails if reading ahead counts as a demand.
