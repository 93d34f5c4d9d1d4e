# After an upgrade under a job, a restarted listener got the job cancelled
Case: `site-upgrade-then-dead-listener-cancels-job`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The job's first use of `/treecache` ended it, since one host had another build.

**Cause.** The holder started each listener by the program's path.

**Fix.** The holder keeps its own program open. If the path leads to another file, it starts the listener from that descriptor, and `ps` then shows `/proc/self/fd/4`. A holder of 3cbe8d6 that is already running cannot be mended.

**Test.** `TestAListenerIsRestartedInTheBuildThatTheJobBeganWith`. The case was right 5 times of 5.
