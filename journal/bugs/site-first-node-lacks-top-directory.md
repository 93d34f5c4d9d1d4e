# If a job's first node lacks a top-level directory, the automatic cache has none of that storage

Case: `site-first-node-lacks-top-directory`. Status: open.

**Found by** an independent tester (a model). It shows at 57faf446 too, and whether or not `site.conf` lists the storage.

**How it shows.** The first node has no `/data`, not even as an empty mount point. On the second, `/data/input` exists and `/treecache/data/input` does not. The job exits 0. All nodes give the same answer.

**Cause.** The first node usually plans the automatic cache, whichever node uses it first. [A node fences off a mount that the planner lacked](proof2-planner-lacks-mount.md) only if that lies within the job's storage.

**Not tried.** To fence off every shared mount that the description lacks.
