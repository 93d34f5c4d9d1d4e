# A tree in place is swapped, and ranks read its new bytes before they are killed

Case: `inplace_swap_race`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** Ranks that read in a loop got the new bytes for a moment after a rename. The job then failed.

**Cause.** The rank's own walk is what makes the kernel drop or move the bind, and that walk goes on into the new directory.

**Fix.** None. No watcher can act before the walk that tells it. Only a bind on a mount point is safe, and the launch advises that.
The job does fail: in five more runs ranks read new bytes in three, and every node exited 1 in all five.

**Tried and wrong.** [A seccomp listener that walks first](inplace_outage_other_code.md) passed the case five times, also with no pause between reads, but gives ordinary calls `EINTR`.
Only on paper: Landlock cannot deny a directory whose parent it allows, and to allow only the siblings would deny new output beside the tree.

**Why it is a limit.** The kernel drops the mount and finishes the rank's walk in one system call, and tells others afterwards. Nothing shows before ranks start that a tree will be swapped. Since [the rule for namespaces](../who-enters-a-namespace.md), a user with a further group meets this only with `--in-place`.

**The fix that is left** is to refuse every tree in place below a mount point, which the design rules out: it keeps such trees.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
