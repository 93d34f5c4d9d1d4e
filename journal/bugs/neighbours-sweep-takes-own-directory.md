# A launch removed a /tmp/treecache-UID that the user had made
Case: `neighbours-sweep-takes-own-directory`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** It unmounted the live node in it, and removed the user's files.

**Cause.** A directory of that name with no `owner` file was removed after an hour, whatever it held.

**Fix.** Such a directory goes only if it is empty, and none goes while a node runs in it.

**Test.** `TestTheUsersOwnDirectoryByTheStableNameIsNotSwept`, seen to fail without the fix.
