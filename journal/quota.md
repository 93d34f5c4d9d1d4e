# How a launch memory learns its quota

**The probe that this page describes is gone.** It could [refuse another job's write](bugs/probe-refuses-other-jobs-write.md), and no probe is sound. The first option below is now the rule wherever the quota cannot be read.

**Problem.** A memory must leave as much of the user's quota free as it takes, and `statfs` shows no quota. So it had storage set the room aside for an instant, each time that it grew.
[The job's own write could be refused in that instant](bugs/memory-probe-takes-quota.md).

| option | verdict |
|---|---|
| No probe: store content only within a size that was set | Sound, but every second launch would be as slow as a first until the user acts. Not built here. |
| Probe at every launch, before ranks start | Not built. The probe must ask for all that the memory might take, 16 GiB by default, and a hundred launches at once would each do so with nothing to store. |
| Probe once, and keep the number | Not built. A quota that filled meanwhile would be spent, which is [a bug that was fixed](bugs/operator-memory-spends-quota.md). |
| **Read the quota. Else probe before ranks start, if the launch expects to store something. Else only within a size that was set** | Kept. |

`quotactl_fd` reads the user's and the group's quota on ext4 and XFS, from Linux 5.14. Project quotas show in `statfs`. tmpfs is never probed, since that would take the memory itself.

The probe halves its request until storage grants it. A file beside the program's trace records that it has been made, and is created exclusively, so of an array's first tasks only one probes.
A later launch that has something to store removes that file and stores nothing. The launch after it probes again.

## What was seen

In the guest of `testbed/nfs`, with Linux 6.1, quotas added to its ext4, and one run each:

| memory on | limit | found | calls to the server, for all of the memory's planning |
|---|---|---|---|
| ext4 | none | no limit | |
| ext4 | the user's: 100 MiB soft, 200 hard | 99 MiB, read | |
| ext4 | the group's: 50 MiB | 49 MiB, read | |
| NFS 4.2, first launch | 200 MiB | 114 MiB, probed | 46 |
| NFS 4.2, second launch | 200 MiB | not probed | 9 |
| NFS 3 | 200 MiB | hidden | 25 |

No automatic test reads a quota that is on: the usual kernel of the tests has no quota format. XFS, Lustre and GPFS were not tried. Lustre's own call for quotas was not built, since nothing here could test it.

## What it costs

- Where the quota is probed, a changed file is remembered one launch later than before.
- Halving finds between half and all of what is free, so the memory may stop at a quarter of it. With 200 MiB on btrfs it took 55.
- A site's automatic cache starts under running processes, and so never probes. Unless the quota can be read, it stores no content until `TREECACHE_MEMORY_SIZE` is set, and each launch costs what a first one does. The launch says so. With a size, it no longer leaves half of a quota.
- [Another job's write can still meet the probe](bugs/probe-refuses-other-jobs-write.md). A first launch now fills a quota with under 16 GiB free for an instant, however little it goes on to store.
