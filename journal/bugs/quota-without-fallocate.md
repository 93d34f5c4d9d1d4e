# On storage without `fallocate`, a memory can still take the quota that a job's output needs
Case: `quota-without-fallocate`. Section: 2. Status: open.

**Found by** the developer (a model), as what is left of [the same bug elsewhere](operator-memory-spends-quota.md).

**How it showed.** That case, with the home behind bindfs: the job's write fails with `EDQUOT`.

**Cause.** Such storage, NFS 3 among it, shows a quota only to a write. A memory is given back only once it has met the quota itself.

**Fix.** None yet. A probe that wrote real bytes would hold the quota for as long as gigabytes take to write, which is the very harm. `quotactl` does not reach NFS, Lustre's projects or Btrfs.
Asking an NFS server's `rquotad` is untried, and so is writing the memory only once the job has ended.
