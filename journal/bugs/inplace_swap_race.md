# A tree in place is swapped, and ranks read its new bytes before they are killed

Case: `inplace_swap_race`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** Ranks that read in a loop got the new bytes for a moment after a rename. The job then failed.

**Cause.** The rank's own walk is what makes the kernel drop or move the bind, and that walk goes on into the new directory.

**Fix.** None. No watcher can act before the walk that tells it. Only a bind on a mount point is safe, and the launch advises that.
