# After FILE was linked to a backup, a save locked the group out, and took a purged tree

Case: `operator4-save-forgets-linked-backup`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, and of two users on one node.

**How it showed.** `ln -sfn backup.snap env.snap`, and then a save with no flag gave a private version. A save of an emptied tree also succeeded.

**Cause.** Only the version that FILE named was a previous one, [on purpose](save-inherits-from-stranger.md).

**Fix.** If FILE is a link to anything else, the newest of the user's own versions is the previous one. Nothing is taken from what the link leads to, so with no version left the save is a first one, and private.

**Test.** `TestASaveOverALinkToABackupFollowsTheLastSave`, seen to fail without the fix.
