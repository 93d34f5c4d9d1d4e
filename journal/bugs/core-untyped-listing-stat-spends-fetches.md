# If listings had no file types, `du` on four nodes used up the input's fetches
Case: `core-untyped-listing-stat-spends-fetches`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Attributes alone were asked for only if the listing said that the name was a file.

**Fix.** They are also asked for if it gives no type.

**Test.** `TestOnlyAttributesAreAskedForThoughListingsHaveNoTypes`, which was not run without the fix. The case was right in 5 of 5 runs.

**Cost.** There a directory takes one more lookup, and a symlink's target may be read once more than the ledger counts.
