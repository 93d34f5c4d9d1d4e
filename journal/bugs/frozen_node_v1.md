# Ranks hang while the freezer of cgroup v1 holds all of their node's cache processes

Case: `frozen_node_v1`. Section: 12. Status: open.

**Found by** the developer (a model) who fixed [`frozen_node`](frozen_node.md).

**How it showed.** A read had no answer for the 45 s that the node's processes were frozen, while its rank ran on.

**Cause.** That freezer holds even SIGKILL back, so the front keeps its connection open. Its threads also look as if they waited for a disk.

**Fix.** None. Only an abort through `/sys/fs/fuse/connections`, where that is mounted, could end a call that the front has read. It was not tried.
