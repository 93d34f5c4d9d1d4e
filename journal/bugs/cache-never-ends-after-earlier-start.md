# After `start` and `stop` in one shell, an interrupted launch never ended its cache

Case: `cache-never-ends-after-earlier-start`. Group: `ending`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** With no rank anywhere, all hosts kept their processes and mounts.

**Cause.** The shell still exported the lasting prefix, and an agent took each process with that prefix for a rank, even the launcher's own `ssh`.

**Fix.** An agent leaves out a process whose `TREECACHE_DIR` names another launch.

**Test.** `TestACacheEndsThoughItsShellHasTheVariablesOfAnEarlierOne`.
