# Unchanged input gives EIO on mergerfs with xattr=nosys, or on several disks that are out of sight
Case: `union-with-two-closed-branches-fails`. Group: `later`. Status: refused.

It began with 3248e8dc.

**Found by** an independent tester (a model). It is the rest of [`union-with-closed-branches-fails`](union-with-closed-branches-fails.md).

**Why it was not fixed.** The pool shows the times of one branch. A name that has left another branch before the first listing then leaves no sign, so to serve the listing would bring back [a silent wrong answer](union-branch-change-unseen.md). The error names the cause.
To refuse such a pool at the launch was not built: the same jobs would fail, and so would those that read only named directories, or directories on one disk.

Its script showed it in one run, and its control passed.

**Refused.** mergerfs is no longer served: see [the table of file systems](../file-system-table.md). The script was refused before any rank ran (one run), and `TestMergerfsIsRefusedBeforeAnyRankRunsOrElseLoudly` takes its place.
