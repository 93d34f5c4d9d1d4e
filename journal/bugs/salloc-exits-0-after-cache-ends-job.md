# `salloc` exits 0 after the cache has ended its job, if its script ignores a failed step
Case: `salloc-exits-0-after-cache-ends-job`. Group: `verdict`. Status: open.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The script finishes with 1 of 2 results, after a `treecache:` line.

**Cause.** `salloc` returns its command's status, and that runs on the login node, where the job has no process of treecache's.

**Fix.** None from a node. In Slurm's source, a revoked allocation signals the command only with `--kill-command`, or in a build with `SALLOC_KILL_CMD`. To set that for a whole centre would change jobs that do not use the cache. With `salloc --kill-command`, the case is right (2 runs, Slurm 24.11), and the manual now advises it.
The site's `SrunEpilog` does run on the login node, but only after an `srun`.

**Built, and removed** (bf243488). The cache set the job's comment before it cancelled the job. After each step under `salloc`, the `SrunEpilog` asked for that comment, and if it was set, sent SIGTERM to `salloc`'s command. An interactive shell ignores that signal. One run each:

| the script | before | with the signal |
|---|---|---|
| ignores the failed step | the bug | It was ended, and `salloc` exited 1. |
| checks the step, as the manual advises, saves its work and exits 3 | It saved, and `salloc` exited 3. | It was ended before it had saved, and `salloc` exited 1. |

Only the script's text tells the two apart. By the code, the signal would also end a command such as an interactive Python, the user's own comment is lost, and jobs that never use the cache ask Slurm once more for each step. A step that `ssh` starts runs no epilog.

**The fix that is left** is a Slurm plugin, which the design rules out.

**Test.** `testbed/known/testdata/salloc-exits-0-after-cache-ends-job.sh` shows it.

An independent tester (a model) agrees that this is a limit, by running the script, which showed it, and by reasoning about the proof.
