# A task farm's watchers use up the front's open files, and ranks are refused

Case: `watch4-watchers-spend-descriptors`. Section: 12. Status: fixed.

**Found by** an independent tester (a model) of the fixes to watchers, frozen nodes and populating calls.

**How it showed.** Of 400 steps of one rank, each in its own cgroup and with `ulimit -Hn` 1024, 66 were refused. The node had 334 watchers, which took 583 MiB.

**Cause.** The fix of [`watch3-seventeenth-rank-unwatched`](watch3-seventeenth-rank-unwatched.md) gave each step a watcher, with no bound, and the front set no files aside for them.

**Fix.** The front sets aside one in 32 of its files for watchers, from 32 to 256, and admits no more. It counts one from its admission, so those that are slow to start cannot pass either bound.
All 400 then ran, with 32 watchers in 55 MiB. The cost: [a step beyond the bound has no watcher](step-beyond-most-watchers.md), and a limit above 1,024 has room for up to 112 fewer ranks (1,936 for 1,984 at 4,096).

**Test.** `TestWatchersAreBoundedThoughNoneHasStartedYet`.

**Since then.** [Watchers of whole steps take none of those files](step-beyond-most-watchers.md), and have no bound.
