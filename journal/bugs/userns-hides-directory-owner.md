# In a user namespace, `--tmp-dir` could be a directory that a stranger had made
Case: `userns-hides-directory-owner`. Group: `strangers`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Its owner swapped the launch's directory.

**Cause.** Every unmapped user shows as root does.

**Fix.** An unmapped owner counts as root only for a mount point, or in a directory that others cannot write to. [The latter](userns-hides-given-directory.md) could still be wrong, and is now refused.

**Cost.** In a user namespace, a directory that root has made in `/tmp` is refused too.

**Test.** `TestAUserNamespaceDoesNotHideWhoMadeTheTemporaryDirectory`. Each failed without the fix.

**Runs.** The case is right 5 of 5.
