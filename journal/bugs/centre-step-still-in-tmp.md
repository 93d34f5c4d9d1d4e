# At a centre, two kinds of step still start in `/tmp`

Case: `centre-step-still-in-tmp`. Section: 6. Status: open.

**Found by** the developer (a model) of the `SrunProlog`.

**How it showed.** It is known from the code. Slurm prints its own error, and the step can exit 0.

**Cause.** `srun --prolog` replaces the centre's `SrunProlog`. And an `srun` outside the job's nodes cannot see which directories are covered there.

**In part.** The `SrunEpilog` fails a step that has replaced only the prolog. A centre's `TaskProlog` stops a task whose `PWD` is in the cache.

**Why it stays.** The script shows both kinds, with exit 0. With `--prolog` and `--epilog`, no program of the installation's runs beside `srun`, and Slurm's `chdir` is refused by the kernel with no request. Only the task is left to tell.
So the variables of such a task were compared with those of one that was meant for `/tmp`, on Slurm 24.11. They differed only in the step's number, ports and process ID, and none named the directory.

An `srun` on a login node could ask the job's nodes for their covers, by `sbcast`. That was not built, since every step of every job would wait for it. [A SPANK plugin](../holder.md#a-working-directory-in-the-cache) would mend both.

**Open again.** An independent tester (a model) ran the script, which showed both kinds, and does not agree that the first is a limit. [A `cli_filter.lua`](site-step-runs-briefly-in-tmp.md) refused an `srun` with both `--prolog` and `--epilog`, in a job and on the login node (one run each). It does not help the second kind.

**A third reader** (a model) [found that the filter needs a plugin in `slurm.conf`](site-step-runs-briefly-in-tmp.md), which the issue rules out. A script named `srun`, first on `PATH`, refused the first kind on a job's node before any task ran, and let the same step run on a shared node (one run each).
It was not built: a call by the full path still ran in `/tmp` and exited 0, and every step of every job would go through it.
The row stays open, since two things within the rule are untried: such a wrapper in `srun`'s own place, and the question by `sbcast` from a login node.
