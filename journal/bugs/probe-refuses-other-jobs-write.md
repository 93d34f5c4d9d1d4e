# A launch's probe of the quota can refuse a write of the same user's outside that launch
Case: `probe-refuses-other-jobs-write`. Status: limit.

It is the rest of [`memory-probe-takes-quota`](memory-probe-takes-quota.md). The script showed it in the one run made, and its control was right.

**Trigger.** The quota cannot be read, less than twice the memory's size is free, and another process writes during the probe. That process may be an earlier step of the same job.
A probe that storage has stalled for over 2.5 s can also end after the ranks have started.

**Why no probe can be sound.** Storage answers only yes or no, and only by taking the room. After a yes nothing may be left, and before a no it may have taken all that there was.
The prober cannot know of writers on other machines. The options that were tried are in that bug's file and in [the decision](../quota.md).

**The only cure** is never to probe, which makes every second launch slow by default on such storage. A user can choose that with `--no-remember`, or move the memory with `TREECACHE_MEMORY`.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit, as long as launches probe at all.
