# `MAP_POPULATE` of a file that an ACL denied spun for ever
Case: `front-denied-populate-hangs`. Group: `denials`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The open passed, and the guard killed a populating call only for `EIO` and `ESTALE`.

**Fix.** [The open now fails](front-acl-denial-passes-access.md). The guard also kills such a call for any error, which has no test of its own.

**Test.** `TestRightsThatAnACLWithholdsAreShownToTheKernel`, which was not run without the fix. The case was right in 5 of 5 runs.
