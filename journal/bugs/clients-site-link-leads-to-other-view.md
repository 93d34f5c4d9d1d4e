# A symlink to a `/treecache` path led a later `run` into an older view
Case: `clients-site-link-leads-to-other-view`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Ranks read `new` by a file's name and `old` by the link.

**Cause.** The target was served unchanged.

**Fix.** Such a target gets the launch's own prefix.

**Test.** `TestALinkThatNamesThePrefixLeadsToEachLaunchsOwnView`. The case was right 5 times of 5.
