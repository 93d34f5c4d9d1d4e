# Shuffled epochs over input that fits in half of the caches give EIO by the second to fourth epoch, with no fault
Case: `history-shuffled-epochs-fail-though-input-fits`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model).

It has no script, and was not run itself. Its cause is that of [`input-shuffled-epochs-lose-input-that-fits`](input-shuffled-epochs-lose-input-that-fits.md), which has the fix, the test and the runs.
