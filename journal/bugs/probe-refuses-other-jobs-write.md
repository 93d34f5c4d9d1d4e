# A launch's probe of the quota can refuse a write of the same user's outside that launch
Case: `probe-refuses-other-jobs-write`. Status: fixed.

It is the rest of [`memory-probe-takes-quota`](memory-probe-takes-quota.md). The script showed it in the one run made, and its control was right.

**Trigger.** The quota cannot be read, less than twice the memory's size is free, and another process writes during the probe. That process may be an earlier step of the same job.
A probe that storage has stalled for over 2.5 s can also end after the ranks have started.

**Why no probe can be sound.** Storage answers only yes or no, and only by taking the room. After a yes nothing may be left, and before a no it may have taken all that there was.
The prober cannot know of writers on other machines. The options that were tried are in that bug's file and in [the decision](../quota.md).

**Fix.** No launch probes. Where the quota cannot be read, a memory stores content only within a size that the user has set. The warning advises `treecache submit` or such a size, and says that it is not checked against the quota.

**Cost.** Two nodes imported PyTorch from bindfs, with the memory on btrfs, which could be probed. These are the report's calls to storage, in one run each:

| | first launch | second | third |
|---|---|---|---|
| with the probe | 9,414 | 4,016 | 4,039 |
| with none, and no size | 9,510 | 7,541 | 7,510 |
| with none, and `TREECACHE_MEMORY_SIZE=8GiB` | 9,462 | 3,983 | 4,006 |

So a second launch makes 1.9 times the calls, and reads 237 MiB in place of 92, until a size is set. Its trace is still remembered. The benchmark sets a size. The full stack was not measured without one.

**Test.** `TestWhereAQuotaCannotBeReadAMemoryTakesOnlyASizeThatTheUserChose`.
