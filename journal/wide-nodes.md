# How does a launch use all of a node's cores?

With 32 ranks on 32 cores, a later launch from a snapshot lost to unpacking an archive. All its 480,000 lookups went through one core.
It now takes 0.9 of staging's time. **The targets are missed:** 0.65 of staging for a later launch, 1.4 for a first, and 1.15 of a warm run for a real import.

    tcbench local --workload stack --size full --compute --ranks 32 --method stage,snapshot,snapshot-remembered

Runs are on virtual machines with 32 cores, a fresh one for each of four sittings. [The figures at the end](#the-last-sittings-figures) are the last sitting's.

## The rule

A quarter of the job's cores look names up, but no more than four, and the rest decode and fill (`cores.Divide`). A job with up to seven cores has one such core, as before.
Each has eight of the warmer's threads, and a reader of the mount. The warmer takes its first free thread, so little work stays on one core.

Linux gives a request to any reader that waits. A second reader would so take half of a searching rank's misses away from that rank's core. So further readers exist only while their core has work.

| what must still hold | how |
|---|---|
| A new mount process answers all that the last had taken. | Each reader has an inbox in the connection's state. One whose inbox cannot be pinned is never started. |
| A request that waits holds up no other. | It relieves every reader that is answering, since it does not know its own. |
| A mount process that hangs is replaced. | The heartbeat waits for each reader's present request. Otherwise three healthy readers would hide a fourth. |

In four launches with 8 ranks I killed the mount process 27 times, all but once with four readers at work. No rank had an error, and the slowest call of the last three took 0.3 s.

## A later launch

| cores for lookups | steps under way | earned by a gate | filled ahead | seconds | slowest call |
|---|---|---|---|---|---|
| 1, with 8 fillers (d0525c56) | 32 | 2 | 32 steps | 9.97, 9.60, 9.32 | 0.1 |
| 8 | 256 | 16 | half of RAM | 9.49, 9.09, 9.06 | 0.8 to 1.6 |
| the same, with 8 fillers for 24 | | | | 8.35 | 0.7 |
| the same, with eight times the garbage | | | | 8.28 | 0.5 |
| 8 | 32 | 16 | half of RAM | 7.96, 7.66, 7.54 | 0.2 |
| 8 | 32 | 2 | 32 steps | 7.37, 7.41, 6.96 | 0.2 |
| **4 (kept)** | 32 | 2 | half of RAM | 7.18, 6.95; and 7.78, 7.25, 7.84 beside the first row | 0.1 |

The whole gain is from the lookups. I had expected that everything should scale with the cores, but with many steps under way, the one that ranks wait for queues behind the others.
More fillers and filling farther ahead showed no gain alone. Four cores for lookups take about 3 CPU seconds less than eight.

What is left is CPU time. In a launch of 6.96 s, ranks took 147 CPU seconds and the node 35, which fill 32 cores for 5.7 s, after a start of 0.4.
The target is 5.5 s here, and the ranks alone need 5.0 with that start. Most of their time goes to copying, checking bytes and walking paths.

## A first launch

I timed the gaps between the reader's requests, by their kinds. With bound ranks, in a launch of 22.3 s:

| between | times | seconds |
|---|---|---|
| two misses of the first rank | 345,000 | 8.4 |
| its lookup of a file and its next miss, while it reads | 38,000 | 3.2 |
| its last miss and that lookup | 39,000 | 0.9 |
| two reads by ranks, of files that were not filled | 769 | 2.8 |
| the warmer's lookups, and what comes next to them | 45,000 | 3.4 |
| requests of ranks that have caught up with the first | 22,000 | 2.3 |

So a miss takes 24 µs, of which 6 pass between the mount process's reading of the request and the end of its reply. The "60 µs a miss" was the whole launch divided by its misses.
The first three rows are one rank's serial path, and already exceed the target of 11.8 s.

| change | gain alone | kept |
|---|---|---|
| In a snapshot, the sweep takes large files once ranks read small ones. It had passed over a file of 66 MB, and 32 ranks waited together for each of its 800 reads. | 18.75 to 17.41 s, and 21.59 to 17.90 | yes |
| four times the misses to a gate, four times the sweepers, and held ranks do not move the reader | 24.8 to 22.3 s, one run each, the first under the profiler | no |
| ranks are held for longer, and sooner after the first rank changes | ranks caught up less often, but the machine was too noisy to time | no |

With unbound ranks, cores are still kept awake for about 390 CPU seconds. One idle core is enough for Linux to move the searching rank there.

| unbound, one run each | seconds | the node's CPU seconds |
|---|---|---|
| all other cores are kept awake (kept) | 23.5 | 431 |
| none are, and the reader polls | 37.4 | 55 |
| only the rank's own, by the idle class, and the reader polls | 32.6 | 72 |

A bare FUSE server that does nothing else spun for 656 CPU seconds. Its times were spoilt by a busy host, like all of the third sitting.

## A real import

It takes 1.3 times a warm run, with 4 ranks or 32. Of a gap of 1.0 s, the start is 0.4. Ranks make almost no request but the ioctl by which Python asks whether a file is a terminal: 2,100 each.
The kernel keeps no answer to that.

| seconds | warm | as it is | the reader polls after an ioctl (7a2296e5) |
|---|---|---|---|
| 4 ranks, polling for 1 ms | 3.18, 3.17, 4.07 | 4.30, 4.14, 4.11 | 3.89, 4.03, 3.92 |
| 32 ranks, polling for 0.3 ms | 4.53, 4.69 | 5.60, 6.22 | 5.50, 5.50 |

Polling won all five pairs, and gives about 1.2. It is left out, since it keeps a core busy, and I did not time it with bound ranks or on a small node. Try that next.
Four readers that stay for the ioctls took twice the CPU time, with no gain that showed through the noise.

## Memory

The job had 1 GiB by `ulimit -m`, four cores and two ranks, for a later launch of 40,000 files. Each process's shared pages are counted in proportion.

| most MiB | before | with an arena of 32 MiB for 64, and 10% of garbage for 50% |
|---|---|---|
| the mount process's own | 125 | 86 |
| the cache process's own | 60 | 58 |
| all of the node at one time | 240 | 190 |

**That is 19%, and not an eighth.** The mount process has 56 MiB of live heap, mostly the manifest, the trace and the inodes. A limit on the heap below that would only keep the collector running, so none is set.
I did not find out what the cache process's share is, or time the smaller sizes. With no disk the arena alone is still an eighth.

If the kernel kills a process at the job's limit, the report now says what the cache held. It goes by the count of the control group that has the limit. Version 1 of cgroups leaves out the groups below that, such as Slurm's steps.

## Not timed

`--shuffle`, `--late`, 100 ranks, 400,000 files, small machines, and a real import beside the last version that had an overlay.

## The last sitting's figures

    tcbench local --workload stack --size full --compute --ranks 32 --method stage,snapshot-remembered

Versions 6f023450 and d0525c56 took turns on one virtual machine with 32 cores, with the default seed. Except in first launches, the former lacked its last change, which affects only those.

| 32 ranks | times | against staging | the node's CPU seconds |
|---|---|---|---|
| staging | 8.4, 8.4, 9.2 | | 17 to 18 |
| later launch from a snapshot | 7.8, 7.3, 7.8 | 0.9 | 33 to 35 |
| the same at d0525c56 | 10.0, 9.6, 9.3 | 1.1 | 27 to 29 |
| first launch from a snapshot, with `--bind` | 17.4, 17.9 | 2.1 | 28 |
| the same with unbound ranks | 20.8 | 2.5 | 416, mostly to [keep cores awake](../docs/prefetch.md#searches) |

| `--files 8000 --bytes 800MB` | times | at d0525c56 |
|---|---|---|
| later launch from a snapshot, with `--cores 2 --ranks 2` | 3.8, 3.6, 3.6 | 3.7, 3.7, 3.7 |
| second launch from live storage, with 32 ranks and 10,700 operations | 5.8 | 5.9 |

With `--workload import`, a later launch from a snapshot took 4.3, 4.1 and 4.1 s with 4 ranks, where local files took 3.2, 3.2 and 4.1. With 32 ranks it took 5.6 and 6.2 s, against 4.5 and 4.7.

The same import was faster than from a squashfs image at every size. Each node mounts the image by FUSE and reads it from storage, so its cost grows with the job. Nodes here have 2 ranks each, and share the machine.

| nodes | squashfs | operations | later launch from a snapshot | operations |
|---|---|---|---|---|
| 1 | 6.4 | 1,818 | 4.1 | 430 |
| 4 | 7.9 | 7,302 | 5.1 | 430 |
| 16 | 17.1 | 29,246 | 8.8 | 440 |
