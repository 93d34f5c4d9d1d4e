# `prune` fails or hangs if any symlink beside FILE leads to broken storage

Case: `check4-prune-follows-unrelated-link`. Section: 9. Status: refused.

**Found by** an independent tester (a model) of the fixes of snapshots and of the launcher.

**How it showed.** With `data -> /scratch/...` beside the snapshot and that server dead, `prune` exited 1. With it hung, `prune` hung. Nothing was lost.

**Cause.** It [follows every link there](operator4-prune-deletes-linked-version.md), and cannot know beforehand where one ends.

**The first fix.** Links get 10 s. One that cannot be followed is passed over with a warning, unless its text names a version, or it or its text ends as FILE does. That still fails.
So a version could be removed if its only link has another ending, and leads to it by way of storage that is down just then.

**Undone on purpose,** since [that lost a version](prune-removes-version-behind-down-link.md). `prune` again fails at any link of the user's that it cannot follow, and names it. The limit of 10 s stays.

**Test.** `TestPruneIsStoppedByABrokenLinkThatMayKeepAVersion`, whose storage fails and does not hang.
