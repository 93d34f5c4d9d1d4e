# `prune` removed a version whose link passed through storage that was down
Case: `prune-removes-version-behind-down-link`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `paper.snap` dangled for good.

**Cause.** A missing name passed for a dead end, and a failing link with another ending was skipped.

**Fix.** `prune` fails at any link of the user's that it cannot follow to a known end.

**Cost.** An unrelated broken link stops `prune` again, which undoes part of [an earlier fix](check4-prune-follows-unrelated-link.md).

**Test.** `TestPruneRemovesNothingWhileALinkLeadsToStorageThatIsNotMounted` fails without the fix. The case is right in 5 of 5 runs.
