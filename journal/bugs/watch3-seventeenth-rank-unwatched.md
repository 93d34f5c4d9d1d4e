# A rank that comes while a node has 16 watchers has none once those have ended

Case: `watch3-seventeenth-rank-unwatched`. Section: 12. Status: fixed.

**Found by** an independent tester (a model) of the ranks' watcher and other fixes.

**How it showed.** The node was then killed, and that rank's worker imported the wrong copy.

**Cause.** The front turns it away, and no watcher learns of it.

**Fix.** A rank that is turned away shares a watcher with the others of its step that were, up to [a second bound](step-beyond-most-watchers.md). A step is known by its cgroup, less Slurm's `task_N`.
It costs a crowded node one more process for each such step.

**Test.** `TestRanksThatComeToACrowdedNodeStillHaveAWatcherWhenTheOthersHaveEnded`, seen to fail.

**Tried and wrong.** Only on paper: to join any watcher that is there. That may be another step's, which the scheduler kills when that step ends.
