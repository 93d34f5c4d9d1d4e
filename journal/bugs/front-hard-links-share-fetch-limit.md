# A single pass over large input fails with `EIO` if a file has four hard links in it
Case: `front-hard-links-share-fetch-limit`. Group: `input`. Status: fixed.

**Found by** an independent tester (a model), and shown by the case.

**Cause.** An inode was read by its first name only.

**Fix.** It remembers its other names, and reads by the next when one has no fetch left. A new mount process knows only the first. See [the design and its cost](../fetch-budget.md).

**Test.** `TestEachHardLinkHasFetchesOfItsOwn`.

**Runs.** Right 5 of 5.
