# A symlink that passes through another and then climbs past / is a false "not found"

Case: `steps2-link-climbs-after-link`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** `link -> top/../../../../shared/fs/file` read on storage, and gave `ENOENT` by the prefix.

**Cause.** On storage `..` stops at `/`. Under the prefix it climbs out of the mount. Only the `..` with which a target begins were examined.

**Fix.** For a target with a later `..`, the mount walks that far itself. If the walk climbs past the top, the link reads as an absolute one. Other links read as they are.

**Test.** `TestASymlinkThatClimbsPastTheTopAfterAnotherNameLeadsWhereItDoesOnStorage`, seen to fail.

**Tried and wrong.** Nothing else was tried.
