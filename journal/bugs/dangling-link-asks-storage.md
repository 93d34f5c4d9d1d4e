# Every node asked storage for the missing target of a package's symlink

Case: `dangling-link-asks-storage`. Section: 9. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With no flag and no fault, five nodes followed a link in `site-packages` to a missing file beside it. Storage was asked more often than promise 2 allows.

**Cause.** [A link to the user's source](clients2-nested-link-freezes-source.md) leads to storage, and so did any link to what is missing, since that may be made later.

**Fix.** If the way ends in a directory that the job caches, the link stays in the cache, as it does when its target is there. A link to what is missing elsewhere still leads to storage, where each node that follows it asks.

**Test.** `TestALinkToWhatIsMissingInACachedDirectoryStaysInTheCache`, seen to fail.
