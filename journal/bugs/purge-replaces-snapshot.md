# A save of a tree that a purge has emptied replaces the good snapshot

Case: `purge-replaces-snapshot`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With its files deleted, a tree was saved again as "0 files". `prune` would then remove the only copy.

**Cause.** Nothing compared a new version with the old.

**Fix.** A tree with no regular file does not replace a snapshot that has some. A purge that leaves some files cannot be told from the user's own deletions.

**Test.** `TestATreeThatAPurgeHasEmptiedDoesNotReplaceItsSnapshot`, seen to fail.

**Tried and wrong.** To ask whether the tree has any names is not enough, since a purge leaves directories and symlinks. The check first came before files had their attributes, and so refused every second save. A tester then saw, by reading, that it let a save through if the old snapshot could not be read just then.
