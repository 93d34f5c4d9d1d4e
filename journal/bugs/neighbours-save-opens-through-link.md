# A shared save opened the user's private directory through a colleague's link
Case: `neighbours-save-opens-through-link`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of what other users of a machine can do.

**How it showed.** With a link at `FILE.versions`, `save --group` gave the directory behind it to the group, and then removed the link. `prune` deleted through such a link too, which had been suspected and which the test confirmed.

**Cause.** Every step went by the path.

**Fix.** Another user's link is refused, and the user's own now works. Since a colleague can also rename one of the user's directories to that name, a save opens no directory that holds anything but its own files. `prune` removes only the user's regular files that have a save's name and begin as a snapshot or a draft does.

**Test.** `TestAnotherUsersDirectoryOrLinkIsRefused`, `TestTheUsersOwnLinkMayPutVersionsElsewhere`, `TestPruneRemovesOnlyWhatNobodyNeeds`, seen to fail without the fix.
