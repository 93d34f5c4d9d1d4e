# `prune` fails or hangs if any symlink beside FILE leads to broken storage

Case: `check4-prune-follows-unrelated-link`. Section: 9. Status: open.

**Found by** an independent tester (a model) of the fixes of snapshots and of the launcher.

**How it showed.** With `data -> /scratch/...` beside the snapshot and that server dead, `prune` exited 1. With it hung, `prune` hung. Nothing was lost.

**Cause.** It [follows every link there](operator4-prune-deletes-linked-version.md), and cannot know beforehand where one ends.

**Fix.** None. To pass over such a link could delete a version that is in use, and that bug was the worse.
