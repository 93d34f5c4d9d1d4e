# On a site's shared node, a stored path leads into another job's older view

Case: `stored-path-leads-to-siblings-view`. Section: 13. Status: limit.

**Known from** [the design of the lasting prefix](../site-prefixes.md#one-lasting-name).

**How it shows.** A job on a shared node has the lasting prefix, stores a path under it, and goes on running. The file is replaced.
A later job of the same user on that node gets a temporary prefix, and says so. It opens the stored path, reads the old content, and exits 0. If the first job has ended, it reads the new content.

**Cause.** The stored path names the first job's mount, which shows storage as it was at that job's start.

**Why it is a limit.** These were weighed, and none was built.

| option | trouble |
|---|---|
| the mount turns away other jobs' processes | The kernel answers from its own cache, and does not ask the mount. |
| refuse a launch whose lasting prefix is taken | The tasks of an array could not share a node. |
| hide the first mount from the second job | That takes a user namespace, in which copies of files lose their group. |
| no lasting prefix on shared nodes | Every stored path then fails, and `torch.compile` compiles in each job. |
