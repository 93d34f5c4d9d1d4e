# A save to a symlink to a snapshot's name replaced it even with an empty tree
Case: `tools-save-through-alias-skips-guards`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** It passed for a first save.

**Fix.** It is refused. Taking the linked snapshot for the previous one was tried first, but a planted link could then choose a save's readers.

**Cost.** None.

**Test.** `TestASaveReplacesNoAliasOfASnapshot` fails without the fix. The case is right in 5 of 5 runs.
