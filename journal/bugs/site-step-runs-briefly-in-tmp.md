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
