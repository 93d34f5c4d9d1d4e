# A file that an ACL denied passed `access` and `open`, and a search of `PATH` that met it was killed
Case: `front-acl-denial-passes-access`. Group: `denials`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The kernel was shown only rights beyond the mode, never fewer.

**Fix.** For another user's file or directory, the root asks storage about each right that it has not just used. What an ACL withholds goes in the entry, and the mount shows it as an ACL.

**Test.** `TestRightsThatAnACLWithholdsAreInTheEntry`, which was not run without the fix. The case was right in 5 of 5 runs.

**Cost.** Up to two calls of `access` for each such name, where the file system has ACLs. A remembered file needs none. An NFS 4 rule that denies the owner, or a file with no group bits, still shows only at the read.
