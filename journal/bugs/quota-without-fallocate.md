# On storage without `fallocate`, a memory can still take the quota that a job's output needs
Case: `quota-without-fallocate`. Section: 2. Status: fixed.

**Found by** the developer (a model), as what is left of [the same bug elsewhere](operator-memory-spends-quota.md).

**How it showed.** That case, with the home behind bindfs: the job's write fails with `EDQUOT`.

**Cause.** Such storage, NFS 3 among it, shows a quota only to a write. A memory is given back only once it has met the quota itself.

**Fix.** Where storage cannot set room aside, a memory keeps no content unless the user has set `TREECACHE_MEMORY_SIZE`, and the launch says so. It costs later launches there their speed until then.

**Test.** `TestWhereAQuotaCannotBeSeenAMemoryTakesOnlyASizeThatTheUserChose`, seen to fail.

**Tried and wrong.** A probe that wrote real bytes would hold the quota for as long as gigabytes take to write, which is the very harm. `quotactl` does not reach NFS, Lustre's projects or Btrfs.
To write the memory once the job has ended would only pass the harm to the user's next job.
