# What broke on a current Slurm

Until now every test ran on Debian 12's Slurm 22.05, which few centres still run. On 24.11, `sbatch -N2 -c2` with the README's first line never started its ranks.
The tests now run on 24.11 (`testbed/slurm/unpack`, 15 s), and a few on both. Each fix below has a test in `e2e/slurm_releases_test.go` that failed without it, unless it says otherwise.

## A step with no count of tasks

With `--cpus-per-task` and no count, `srun` used to work the count out. From 24.05 the controller does, in `_pick_step_nodes`, and only over nodes where no step runs.
Steps with `--overlap` count as running, so beside the cache there is no such node.

| option | result |
|---|---|
| start the cache with `--external-launcher`, which Slurm does not count | one lost node then ends the cache on all |
| always add `--overlap` to the ranks' line | the same ranks, but steps that took turns would run at once on the same CPUs |
| export a count to the script | it would reach every `srun`, but `srun -c1` would then silently get too few ranks |
| **add `--ntasks-per-node` to the line, from `SLURM_JOB_CPUS_PER_NODE`** | kept. `--overlap` serves only where that variable does not give one count |

An `srun` that passes `run` by [still waits](bugs/unseen-srun-waits-for-cache.md). A centre's installation takes no step, so it has no such trouble and changes no line.

## The rest

| what went wrong | fix | not chosen |
|---|---|---|
| With a tree in place, ranks lost what a plugin had mounted in their step. They ran another program, with exit 0 | A rank compares its mounts with those of the namespace, and is refused if it would lose one | Carrying the mount over needs privilege. Refusing any step with a namespace of its own would stop right jobs, such as those with a private `/tmp` |
| From 26.11, `srun` kills its step on SIGPIPE, which it got when `run` ended before the ranks | Its output passes through `tee`, which goes on reading. The test writes to that pipe, since 24.11 does not show the bug | A file would have to be polled, and could fill up |
| A heterogeneous job had the cache on its first group only | A step for each group | Refusing it |
| With `OOMKillStep`, one node could end the cache's step on all | `SLURM_OOM_KILL_STEP=0`. The test sees the setting arrive; the test centre has no control groups, so nothing was killed | The option itself, which releases before 24.11 refuse |
| With `MpiParams=ports`, each of the cache's steps took two ports. With a range of four, ranks never started | `--resv-ports=0` | |
| With `SwitchAsNodeRank`, `SLURM_NODEID` follows the switches. A host could take a place below itself in the tree that copies the program | Hosts with children find their place by name. It has a unit test. At 24 nodes it gained nothing: a start took 1.03 s before and 1.16 s after, one run each | Passing all names, which is too long for an argument |

## Settings that needed nothing

I ran some 100 lines with and without the cache on 24.11, on nodes of two sockets, eight threads and two imitation GPUs. I compared each rank's node, CPU count, GPUs and `SLURM_*` variables.

- For jobs and steps: `--gpus`, `--gpus-per-node`, `-task` and `-socket`, `--cpus-per-gpu`, `--ntasks-per-node`, `-gpu`, `-socket` and `-core`, `--mem`, `--mem-per-cpu` and `-gpu`, `--tres-per-task`, `--exact`, `--exclusive`, `--whole`, `--overcommit`, `--hint` and `--mpi`.
- For centres: `KillOnBadExit`, `enable_stepmgr`, `use_interactive_step`, `CR_ONE_TASK_PER_CORE`, `CR_Pack_Nodes`, `WaitTime`, `SrunPortRange`, `test_exec`, `MpiDefault`, `DefCpuPerGPU` and `VSizeFactor`.

What differs is which nodes a step gets when it leaves Slurm the choice. Four steps of `-n1 --exact` side by side took four nodes on 22.05, and two beside the cache. On 24.11 they took four either way.
Three lines that Slurm itself holds for ever, such as `-N1 -r1` with CPUs per task, run under the cache. CPU binding and control groups are untested.

## Wrong guesses

I expected the older tests to need changes for 24.11. None of the 134 did. One failed once, for a race that had nothing to do with Slurm:
the `ssh` of a silent host ended just as the launcher began to stop the others, and that failed a sound job. Now only an agent's own message makes its end unclean.
