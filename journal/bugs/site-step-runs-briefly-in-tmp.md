# With no `TaskProlog`, a refused step can run for a moment in `/tmp`, and `sbatch --wait` exits 0 for a refused script
Case: `site-step-runs-briefly-in-tmp`. Group: `harmless-site`. Status: open.

**Found by** the developer (a model) who took the `TaskProlog` out.

**How it showed.** The step fails and says why, but a short task has run. A refused script never runs, and its job is CANCELLED with the reason in its output, but with exit code 0. By the code, an `srun` on a login node in a directory that is cached in place is not caught at all.

**Cause.** Slurm launches a step whatever its `SrunProlog` does, and gives no status to a job that is cancelled in its prolog.

**Attempts to give the script a status,** each from the prolog on Slurm 24.11. `sbatch --wait` exited 0 after all of them.

| attempt | result |
|---|---|
| `scontrol requeuehold`, `scancel --batch --full --signal=KILL`, or a step that fails, and then `scancel` | no status |
| `requeuehold State=SpecialExit`, or `EndTime=now` and a `Deadline`, and then `scancel` | no status |
| change `StdOut` or `StdIn` so that the launch fails, or change `WorkDir` | "Job is no longer pending" |

**Attempts to keep the step from running,** each from an `SrunProlog` on 24.11, beside [three earlier ones](reports-taskprolog-fails-every-container.md).

| attempt | result |
|---|---|
| cancel the step, and wait 2 s | Slurm still launches it, and then kills it. |
| kill `srun` and cancel the step | No task runs, but the step keeps its CPUs, and the next one waits. |
| take `srun`'s descriptors by `prlimit` | It crashes, with the same result. |
| kill `srun` and cancel the job | No task runs, and it fails at once. Not kept: one mistyped `srun`, even a `--jobid` from someone who only watches, would cost a whole allocation or a running job. |

An earlier try is reported to have held the step until its job had ended, which took 125 s. That was not repeated.
A centre with no containers can stop both by the packaged `TaskProlog`. A SPANK plugin would do so everywhere.

**Open again.** An independent tester (a model) ran the script, which showed the bug, and does not agree that it is a limit. With `CliFilterPlugins=lua`, a `cli_filter.lua` of six lines refused a working directory under `/treecache`.
`sbatch --wait` and `srun` then exited 1 before any task ran (one run each, on Slurm 22.05).
It was not built: it needs Slurm's Lua plugin, a centre has only one such file, and the trial also refuses jobs on shared nodes, which can enter that directory.

**A third reader** (a model) tried more on Slurm 24.11, one run each unless it says otherwise. The issue's rule is to build no Slurm plugin.

| attempt | result |
|---|---|
| `cli_filter.lua` with no `CliFilterPlugins=lua` | It is never run. So it needs a plugin in `slurm.conf`, and is outside the rule. |
| with that line, refusing only where the node has a site helper's record | Exact for an `srun` on a job's node: four jobs with whole nodes were refused, and one on a shared node ran in its directory. |
| the same for `sbatch` | It cannot be exact. `-n1` shared its node and `-n2` filled it and had a cache, which only the allocation decides. |
| a `PrologSlurmctld` that fails, with `--no-requeue` | CANCELLED, and `sbatch --wait` exits 0. |
| an `SrunProlog` that sends `srun` QUIT, HUP, INT, USR1, ALRM or PIPE, twice | The task ran and `srun` exited 0, in 12 runs of 12. |
| a script named `srun`, first on `PATH`, with the filter's test | Exact on a job's node, and no task runs. `/usr/bin/srun` passes it by, and every step of every job would go through it. |
| from the prolog, as the user: set `Requeue=1`, `scontrol requeue`, then set `StdIn` to a file that cannot be opened, and `StartTime=now+3` | **The script never runs, the job is FAILED, and `sbatch --wait` exits 1** after 10 s, also with `--no-requeue`. The node stays idle. |

**Why it stays open.** The last two need no plugin, so this is no limit. Neither was built.
The requeued job must queue again for all its nodes only to fail, where now it is cancelled at once. It was tried on one node, and its output file was not made, so it did not say why.
Left to try: to shrink that job before its second start, and to do this on several nodes, whose prologs run at once.
