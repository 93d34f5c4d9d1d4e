# A 32-bit program found no names at the top of a snapshot

Case: `old-32-bit-program-cannot-list-snapshot`. Status: fixed.

**Found by** an independent tester (a model) of [the fix for inode numbers](old-32-bit-program-cannot-stat.md).

**How it showed.** Its listing ended after `.`.

**Cause.** `..` lies on another volume, so its number was too large.

**Fix.** At the top of the main volume, a listing gives `..` the directory's own number.

**Test.** `TestInodeNumbersAreAsSmallAsStorageAllows`.
