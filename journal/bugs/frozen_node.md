# Ranks hang while all of their node's cache processes are frozen

Case: `frozen_node`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** A read had no answer for the 45 s that the supervisor, the front and the lifeline were in the cgroup freezer.

**Cause.** Every process that could end the call is frozen.

**Fix.** None was built. It needs the watcher in the ranks' own step that [`worker_outlives_node`](worker_outlives_node.md) describes, or FUSE's request timeout, which Linux has had only since 6.15.
