# Under a quota that the cache has not run into, the job's output can be refused

Case: `cache-shares-unseen-quota`. Status: open.

**Found by** the developer, in fixing [`cache-uses-up-local-quota`](cache-uses-up-local-quota.md), of which it is the rest.

**How it shows.** The node's disk has a quota of 600 MiB that `statfs` does not show. A rank reads 400 MiB, and then writes 400. It gets `EDQUOT`.

**Cause.** The cache learns of such a quota only when one of its own writes is refused. Here none is.

**Built, and removed** (b1670ccb). At each look the cache took as much room again as it had, up to the reserve, and gave it back. `EDQUOT` then lowered [the budget](../disk-budget.md) before the job met the quota. Under the same 600 MiB, on btrfs:

| the job | before | with the trial of room |
|---|---|---|
| reads 400 MiB, and writes 400 | the bug | right in 2 runs of 2 |
| reads 200 MiB, and writes 450 | not run | refused in 3 runs of 4 |
| reads 500 MiB six times, and writes 1 | right, in one run | `EIO` in 2 runs of 2: the cache shrank to about 150 MB, and ran out of fetches |

So it leaves the bug, and fails a job that is right today. The cache cannot know how much a job will write, and so how much of the quota to leave.
A trial also [takes the room that it asks about](probe-refuses-other-jobs-write.md), but these runs did not show that harm. The removal's message says that they did: 340 MiB of output after 200 of input was refused in 1 run of 3, but then also in 1 of 3 without the trial.

**The fix that is left** is to read the quota, as `quotactl_fd` can on ext4 and XFS. The design rules out a new reader of quotas, since no test here can run one.
