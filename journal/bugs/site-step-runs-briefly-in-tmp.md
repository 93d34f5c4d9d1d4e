# With no `TaskProlog`, a refused step could run for a moment in `/tmp`, and `sbatch --wait` exited 0 for a refused script
Case: `site-step-runs-briefly-in-tmp`. Group: `harmless-site`. Status: fixed.

**Found by** the developer (a model) who took the `TaskProlog` out.

**How it showed.** The step fails and says why, but a short task has run. A refused script never runs, and its job is CANCELLED with the reason in its output, but with exit code 0.

**Cause.** Slurm launches a step whatever its `SrunProlog` does, and gives no status to a job that is cancelled in its prolog.

**Fix.** The `SrunProlog` holds a refused step until its credential has expired. The nodes then refuse the launch, and `srun` itself frees the step's CPUs. A centre with the `TaskProlog` needs no wait.
The prolog requeues a refused script, and gives it a deadline that it cannot meet. It ends as DEADLINE with a status, and needs no second start.

**Cost.** The reason is printed at once, but `srun` ends only after 123 s, or 3 s more than the centre's `cred_expire`. Ctrl-C does not shorten that, since the tasks would then start.
If the prolog is killed, or a node's clock is over 3 s behind the controller's, a task can still run for a moment. The step is cancelled and fails, as before.
A refused script ends after a few seconds, or about two minutes if its nodes' epilogs take over 3 s. If Slurm refuses the requeue or the deadline, it is cancelled as before, with no status.
An `srun` with its own `--prolog` is [a limit](centre-step-still-in-tmp.md).

**Tests.** `TestPackagedHooksRunContainersAndFailStepsThatFallToTmp` and `TestAScriptThatWouldFallToTmpFailsWithAStatus`.

## What was tried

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

**A third reader** (a model) tried more on Slurm 24.11, one run each unless it says otherwise. A Slurm plugin was ruled out.

| attempt | result |
|---|---|
| `cli_filter.lua` with no `CliFilterPlugins=lua` | It is never run. So it needs a plugin in `slurm.conf`, and is outside the rule. |
| with that line, refusing only where the node has a site helper's record | Exact for an `srun` on a job's node: four jobs with whole nodes were refused, and one on a shared node ran in its directory. |
| the same for `sbatch` | It cannot be exact. `-n1` shared its node and `-n2` filled it and had a cache, which only the allocation decides. |
| a `PrologSlurmctld` that fails, with `--no-requeue` | CANCELLED, and `sbatch --wait` exits 0. |
| an `SrunProlog` that sends `srun` QUIT, HUP, INT, USR1, ALRM or PIPE, twice | The task ran and `srun` exited 0, in 12 runs of 12. |
| a script named `srun`, first on `PATH`, with the filter's test | Exact on a job's node, and no task runs. `/usr/bin/srun` passes it by, and every step of every job would go through it. |
| from the prolog, as the user: set `Requeue=1`, `scontrol requeue`, then set `StdIn` to a file that cannot be opened, and `StartTime=now+3` | **The script never runs, the job is FAILED, and `sbatch --wait` exits 1** after 10 s, also with `--no-requeue`. The node stays idle. |

**A fourth reader** (a model) ran each of these once on 22.05 and once on 24.11. The scripts had three nodes, and the steps two.

| attempt | result |
|---|---|
| that requeue, shrunk to one node | FAILED after 10 s. 22.05 cannot change `StdIn`, and ran the script; `StdOut` does on both. |
| the same where the partition has `MinNodes=2`, with `NumNodes=1-1` or `1-3` | Slurm accepts the change, and the job stays pending with `PartitionNodeLimit`. Not kept. |
| `EndTime=now`, and wait in the prolog | TIMEOUT after 27 s, and `sbatch --wait` exits 0. |
| requeue, and a `Deadline`, as the user | "Access/permission denied" |
| as root, with no time limit | Still pending after 75 s. |
| as root, with `TimeLimit=1`, and `StartTime=now` or none | The requeue puts the start two minutes away. 24.11 gave DEADLINE and exit 1 after a minute, also while other jobs had all nodes. 22.05 was still pending after 75 s. |
| with `StartTime=now+3` | **Kept.** Exit 1 after 10 s, also for an array, and with `--no-requeue` and `--time-min`. |
| that for a heterogeneous job | With each component's prolog at it, the job was CANCELLED on 24.11. With only the first's, both components end as DEADLINE within a minute. |
| leave `srun` 0 to 9 more descriptors, so that its launch fails and it cleans up | With up to 6 no task runs, but the step keeps its CPUs. With more, some or all tasks run. |
| sleep 123 s in the `SrunProlog` | **Kept.** "Job credential expired", no task runs, and the step is gone. |
