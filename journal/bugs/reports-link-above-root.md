# A symlink that climbs past `/` was a false "not found"
Case: `reports-link-above-root`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of other projects' bug reports.

**How it showed.** With one `..` too many, or a target that starts `/../`, the link led into the node's own directory.

**Cause.** The kernel stops at `/`, but not at the top of the mount.

**Fix.** By the prefix such a link reads as the prefix and the path that it means.

**Test.** `TestASymlinkThatClimbsPastTheTopLeadsWhereItDoesOnStorage`, seen to fail without the fix.

**Tried and wrong.** `TestLinksIntoSharedStorageStayInside` expected `../lib` in the top directory to stay as it is, which is this bug. It now expects the prefix, and has another relative link that stays.
