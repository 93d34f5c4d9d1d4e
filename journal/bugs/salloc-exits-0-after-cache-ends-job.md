# `salloc` exits 0 after the cache has ended its job, if its script ignores a failed step
Case: `salloc-exits-0-after-cache-ends-job`. Group: `verdict`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The script finishes with 1 of 2 results, after a `treecache:` line.

**Cause.** `salloc` returns its command's status, and that runs on the login node, where the job has no process of treecache's.

**Fix.** None from a node. In Slurm's source, a revoked allocation signals the command only with `--kill-command`, or in a build with `SALLOC_KILL_CMD`. To set that for a whole centre would change jobs that do not use the cache. With `salloc --kill-command`, the case is right (2 runs, Slurm 24.11), and the manual now advises it.
The site's `SrunEpilog` does run on the login node, but only after an `srun`. It would have to ask Slurm after every step of every job, and then kill a process that may be the user's own shell. That was not built.

**Test.** `testbed/known/testdata/salloc-exits-0-after-cache-ends-job.sh` shows it.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
