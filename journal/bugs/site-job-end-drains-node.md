# A job that ended normally could leave its warmer unkillable, and Slurm drained the node
Case: `site-job-end-drains-node`. Group: `harmless-site`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** With `proctrack/cgroup`, a job that exited during a replay stayed COMPLETING for 60 s, and ended in `Kill task failed`.

**Cause.** Slurm killed the front and the warmer together. No signal ends a call that a front has read, and the holder kept the connection open. Its watch ignored the cache's own threads.

**Fix.** A killed thread counts as waiting, whoever's it is. Once the job is over on the node, the watch aborts the silent connection at once. The holder also aborts every connection at the epilog.

**Cost.** If a node's whole cache is killed in mid-job during a warmer's call, the job is cancelled after 20 s, even if no rank there waits. An abort alone would give later callers an error with no verdict.

**Test.** `TestKilledCallerOfADeadMountProcessEndsWithItsJob`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
