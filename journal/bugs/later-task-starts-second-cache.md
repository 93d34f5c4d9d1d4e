# After `start`, a `run` on a node whose cache had died started a second cache

Case: `later-task-starts-second-cache`. Group: `one-word`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** The task found no files, or read a newer version than an earlier task, and the job exited 0.

**Cause.** `wrap.Running` took a host with no live agent for a job with no cache.

**Fix.** It does so only if the cache is known to have been stopped: on the launcher's machine, or if this host has no remains of an agent and up to three other hosts' ports refuse a call. Otherwise the run is refused.

**Test.** `TestATaskFailsWithItsHostsCacheAndLaterOnesAreRefused`.

**Cost.** After `stop`, a run on another host that still has the old variables makes three calls, and is refused if none of those hosts is up.
