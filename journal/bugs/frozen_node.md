# Ranks hang while all of their node's cache processes are frozen

Case: `frozen_node all`. Section: 12. Status: fixed.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** A read had no answer for the 45 s that the supervisor, the front and the lifeline were in the cgroup freezer.

**Cause.** Every process that could end the call is frozen.

**Fix.** [The watcher in the ranks' own step](worker_outlives_node.md) kills a front that has not run for 22 s though it was given something to read, or is 2.5 s late with a call.
It then kills the lifeline, which holds the connections too. It counts only ticks for which it was awake and a rank could run, so a job that is suspended as a whole goes on.
The cost: a cache that is frozen for 22 s under running ranks loses its mount, even if none of them was reading. The older freezer is [another case](frozen_node_v1.md).

**Test.** `TestAReaderGetsAnErrorInTimeThoughItsWholeNodeHangs`, seen to fail.

**Tried and wrong.** Only on paper: FUSE's request timeout needs Linux 6.15, and would count a suspension.
