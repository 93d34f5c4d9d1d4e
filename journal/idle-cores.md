# Why are small machines idle in a later launch?

One machine is 2 to 4% idle in a later launch from a snapshot, and separate small machines 13 to 22%. Their ranks also cost more than the yardstick's.
Neither shows on one machine, so four separate ones are sampled: what each stage of the replay holds whenever a core is idle, and where ranks spend their time beside the yardstick's.

Runs are the full stack with 4 unbound ranks on virtual machines of 4 cores, under the profiler. **The target of 13.6 s is not met.** The changes were timed there only as a prototype's switches, once each.

## The account

| CPU seconds on one of the four | treecache at 9491830: ranks ran for 17.4 s | the yardstick, misses known: 8.8 s |
|---|---|---|
| ranks' searches | 11.8 | 6.5 |
| ranks' reads | 8.3 | 5.3 |
| the warmer | 6.1 | 4.3 |
| the reader; decoding; storing, with the first touch | 3.4; 4.5; 5.6 | 16.1 in all |
| copying from the arena, the replay, the runtime and the rest of the front | 3.8 | |
| the cache process | 5.8 | |
| the tunnels and the kernel's own threads | 6.0 | |
| idle | 9.7 | 2.8 |

Ranks start after 0.5 to 0.9 s, and there is no tail. The root's machine was first in all five runs.

Every part of a path walk costs our ranks twice as much, which suggests longer paths. I did not count their components, and the yardstick's tree has another seed.
Checking the same bytes takes 2.1 s for 1.3, and copying them 1.8 for 0.8, so the cores' caches are probably colder too.

Without idle time, 55 CPU seconds still fill four cores for 13.8 s. So the target also needs less work.

## The idle time

Ranks were nearly always within four steps of the last that was ready. Only eight steps were under way, and each kept its turn until its packs, stores and lookups had all ended. So no stage could build up a lead, and a pause in one stopped the others.

| one run each | slowest; median | idle on a slow machine | the largest part of that while ranks waited at a gate |
|---|---|---|---|
| as it was | spoilt by a stray process on one machine; 18.2 | 9.7 | steps wait for packs |
| 24 steps at a time, up to 64 ahead, and four fillers | 18.3; 17.1 | 8.9 | they wait for lookups |
| the warmer has a session of its own | 17.4; 16.5 | 5.3 | the same |

The spoilt machine may have delayed the others' packs in the first row.
In the second the lookups' core was never idle, but half of its time went to fillers, ranks and the cache process, while each other core idled for 3 s.
Where Linux shares cores among sessions, the lanes and the fillers had one share between them. In a scheduler's CPU cgroup sessions count for nothing, so that change gains nothing there.

## What was kept

| change | gain alone |
|---|---|
| all 32 steps that a snapshot's replay may earn are under way, and misses are looked up two steps at a time, in order | about that of the second row |
| the warmer's session | the third row |
| the first node copies a repeated trace only if it saves a new one | the copy took 0.2 CPU seconds while ranks waited at gates, and 1.2 with 400,000 files. Not timed alone |
| a trace holds two million names, not one | with 400,000 files, about the last 9 s of 50 had no trace. Not timed alone. More names might outlast the 2 s in which a trace is written |

On one machine, with a quarter of the stack, a prototype of the first two took 3.47, 3.23 and 3.41 s against 3.93, 3.61 and 3.76.
In a noisier sitting they showed no gain: 3.65, 4.42, 3.51 and 4.12 against 3.89, 3.88, 4.65 and 3.50. That machine has little idle time to remove.

Steps of live files stay at eight, since they fetch content as they find names. With more steps begun, a stalled warmer held ranks for 32 s, so holds now stop after eight in vain.

## What was tried and left out

| trial, on one machine of 4 cores | seconds without | with | why it is out |
|---|---|---|---|
| a rank is held at a gate until all have passed the one before; 16 ranks, a quarter of the stack | 9.3, 9.5 | 8.0, 9.4; with steps of 4 MiB 8.8, 10.8 | Within the noise. I had expected ranks in step to share the cores' caches. |
| eight more lanes on a second core; 100,000 files, two misses each | 11.1, 11.7 | **8.8, 9.3** | Level on the usual stack here, but not timed on small machines, where waking another core costs more. Try this next. |
| 32 lanes on one core; unbound | the same | 10.7, 11.9; 11.8, 10.7 | No gain. |
| nodes follow the first node's misses in a first launch; four nodes of one rank, one of them 5 s late | 16.5, 14.6 | **13.8, 13.6** | It had no tests, no run under faults, and none on separate machines. |

The last needs no new kind of item. The recorder cuts its trace every 4,096 misses. A node whose ranks have missed 2,048 names asks its parent for each part by a call, and calls merge on their way to the first node.
The warmer looks up the misses of up to four parts that the node's ranks have yet to pass. Content is left to the sweep.

It can at best bring every node to the first one's time. On the four machines that was 20.3 s, and the slowest 24.6. That one swept for 13 s, spent 14 CPU seconds in stores, and then searched for 11 s.

## Many ranks, and many files

Neither is mended.

| at 9491830 | first launch | later | staging |
|---|---|---|---|
| 32 ranks on 8 cores, a quarter of the stack | 11.4, 10.4 | 8.7, 10.0 | 5.0, 4.9 |
| 4 ranks on 4 cores, 400,000 files, two misses each | 64.5 | 50.7, 51.4 | not run |

With many ranks the node's own work is small, and the ranks take 58 CPU seconds where staged ones take 25. Searches take 32.5 for 12.7, since each step of a path crosses both the overlay and FUSE.
Reads take 26 for 12. To find pages takes ten times as long, probably because the staged files have large folios.

With many files the lookups' core is the limit. The warmer and the reader need 34 CPU seconds, since each file takes two lookups, and the other cores are a third idle.

## What the kept changes cost elsewhere

| a later launch on 4 cores of a busy machine, in turn | 9491830 | 11ddb94 |
|---|---|---|
| a quarter of the stack, `--shuffle` | 6.7, 6.5 | 6.8, 4.6 |
| its slowest call, since a gate's step may wait behind more others | 0.47, 0.47 | **0.93, 1.00** |
| `--reorder` | 6.2, 5.7 | 5.9, 6.2 |
| four nodes; the root's cache process is killed | 10.3 | 10.1, with two refetches |
| four nodes; another's is paused | 10.6 | 9.7 |
| 400,000 files; the node's CPU seconds | 53.5; 90 | 52.4; 77 |

No run had an error. I had expected the longer trace to save several seconds with 400,000 files, but the warmer goes through them no faster than the ranks did.
