# `prune` removed a version whose link passed through storage that was down
Case: `prune-removes-version-behind-down-link`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `paper.snap` dangled for good.

**Cause.** A missing name passed for a dead end, and a failing link with another ending was skipped.

**Fix.** `prune` fails at any link of the user's that it cannot follow to a known end.

**Cost.** An unrelated broken link stops `prune` again, which undoes part of [an earlier fix](check4-prune-follows-unrelated-link.md).

**Test.** `TestPruneRemovesNothingWhileALinkLeadsToStorageThatIsNotMounted` passes, and has not been run without the fix. The case was right in its one run. The five runs that confirm a fix are still to do.
