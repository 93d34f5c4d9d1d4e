# `cp backup FILE` destroyed the current version
Case: `leads-restore-overwrites-version`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of leads that other testers had left.

**How it showed.** The copy went through the link, and a running job got `EIO`.

**Cause.** Versions stayed writable.

**Fix.** They are read-only, so `cp` fails and `cp -f` replaces only the link. The manual says how to roll back. Root's `cp` ignores modes, and versions of earlier releases stay writable, since a `chmod` would fail the jobs that read them.

**Test.** `TestCopyingOverASnapshotsNameSparesItsVersion`, seen to fail without the fix.
