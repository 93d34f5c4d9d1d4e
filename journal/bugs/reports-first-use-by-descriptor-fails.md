# A job failed if its first use of `/treecache` opened a top-level directory with `O_PATH`
Case: `reports-first-use-by-descriptor-fails`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `bwrap --ro-bind /treecache/projects` got `ESTALE`, and a lookup from such a descriptor had the job cancelled.

**Cause.** The trap cannot hold a lookup at its top, so it answers with a directory and holds the next request. This open makes none.

**Fix.** The helper reads the call's flags in `/proc`, and answers such an open with a symlink, whose reading it holds. To give every caller a symlink would fail opens with `O_NOFOLLOW`. So [`O_PATH` with that flag](first-use-with-nofollow-fails.md) remains.

**Cost.** A read of `/proc` for each lookup before the cache starts. For `openat2`, root reads 8 bytes of the caller's memory.

**Test.** `TestAFirstUseThatOnlyOpensAPathGetsTheCache` failed without the fix. The case was right 5 times of 5 on Slurm 24.11, and Debian 12's bubblewrap ran once. The finder's 0.12 was not run.
