# Under a quota that the cache has not run into, the job's output can be refused

Case: `cache-shares-unseen-quota`. Status: open.

**Found by** the developer, in fixing [`cache-uses-up-local-quota`](cache-uses-up-local-quota.md), of which it is the rest.

**How it shows.** The node's disk has a quota of 600 MiB that `statfs` does not show. A rank reads 400 MiB, and then writes 400. It gets `EDQUOT`.

**Cause.** The cache learns of such a quota only when one of its own writes is refused. Here none is.

**Left to try.** `quotactl_fd` would show the user's quota on ext4 and XFS. It was decided to add no reader of quotas, since no test here can run one. A probe [takes the room that it asks about](probe-refuses-other-jobs-write.md).
