# An unchanged shared save skipped its check of rights
Case: `tools-unchanged-save-skips-privacy-check`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** `--public` was confirmed for a tree with a private file.

**Cause.** The version's mode passed for proof of a check.

**Fix.** A shared version stays only if the last save's receipt names it and those readers.

**Cost.** A shared snapshot is written anew once after an upgrade or rollback.

**Test.** `TestAVersionThatWasOpenedByHandDoesNotPassForChecked` fails without the fix. The case is right in 5 of 5 runs.
