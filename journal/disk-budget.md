# One budget for a node's disk

**Problem.** Testers lost a job's output in three ways: the cache [kept first copies](bugs/cache-keeps-disk-from-output.md), [had no reserve](bugs/cache-memory-flag-fills-disk.md), or [ignored a refused write](bugs/cache-uses-up-local-quota.md).
The old guard was a switch: it took every empty block away when space was short, and gave all back when it was not.

**The rule** is in `store/budget.go`. The *room* is the cache's file plus what is free. The budget is the room less the reserve, or a quarter of the room less 256 MiB if that is more.
Blocks beyond it are punched out: empty ones, then copies in transit, then kept copies in the order of their ranks. Only the first two copies of an item with no fetch left stay.

| question | answer | what was rejected |
|---|---|---|
| What does a refused write mean? | What `statfs` then calls free is not ours. It is taken off the room. The budget is then half of the room, but at least a quarter of what the cache had, since [others write to the disk too](bugs/neighbours-write-empties-cache-under-quota.md). | A fixed cap at half of the file would not fall as the job writes into the same quota. |
| For how long? | `EDQUOT` for the life of the cache process, `ENOSPC` for a minute. | To forget a quota is to fill it again. But a disk can be full for an instant, as during a failed `fallocate`. |
| Which copies go? | Only those that have a block. | To shed by bytes alone would drop every copy in RAM, at each look, once copies with no fetch left filled the budget. |
| How often does it look? | Before a writer of 4 GiB/s could use what is free: every 50 ms to 1 s. | Each second, as before, leaves a small disk's reserve to a writer of 500 MB/s. |
| What happens to a shed item? | It is placed again, so its next replica's copy becomes the first. | |

The room of the replica can now shrink during an offer, so `room.reserve` stops at the rank that the offer may displace.

**What failed.** The first version (2a9c4117) still lost the output in 2 of 13 runs of the quota's case. Within about 100 KiB of a quota, btrfs refuses to punch a hole, or to truncate.
To try again, even after `fsync`, did not help. It does free a whole file, so on btrfs the cache holds 4 MiB in a file with no name, closes that if a punch is refused, and punches again.

The second halved the budget only after `EDQUOT`. But btrfs sometimes answers `ENOSPC` at a quota, and shows freed blocks late, so the cache shed all that it had in 7 of 21 runs. Both errors now have one rule.

## What it costs

- A job that fills its disk may fetch its input again. If the input then fits nowhere, the fourth pass fails, where before the output did.
- A look is an `fstat` and an `fstatfs`. Only a node with under 4 GiB free makes more than one a second.

## What remains

- One call that takes more than is free at that moment, such as a large `fallocate`, fails before the cache can give way.
- [A quota that the cache has not run into](bugs/cache-shares-unseen-quota.md) is unseen. One that is raised is not noticed, and a new cache process must meet it again.
- btrfs shows freed blocks late, so the cache sheds more there than it must.
- After `ENOSPC` at a quota, the cache may fill that quota again for an instant, once a minute.
- The ring is not weighted by the budgets.
