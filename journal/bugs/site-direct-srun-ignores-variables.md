# `srun /treecache/.../PROGRAM` on a login node ignored `TREECACHE_PATH`
Case: `site-direct-srun-ignores-variables`. Group: `later`. Status: open.

**Found by** an independent tester (a model).

**How it showed.** A missing directory in that variable was not refused.

**Cause.** The first use is the `execve` of a task that `/proc` still hides, and the job has no other process on its nodes.

By that cause every `TREECACHE_` variable is ignored, and `site.conf` decides. Only `TREECACHE_CLOCK_SKEW` bears on answers, where clocks differ by more than the centre has set. That was not run.

**Attempt.** The `SrunProlog` sent its `TREECACHE_` variables to the job's nodes, and the case was right 5 times of 5. But a tester found that they then applied to a cache that a later step started, which cancelled a right job, so it was undone. They would have to be kept by step.
