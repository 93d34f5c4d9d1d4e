# At a centre, a step whose `srun` has its own `--prolog` still starts in `/tmp`

Case: `centre-step-still-in-tmp`. Section: 6. Status: open.

**Found by** the developer (a model) of the `SrunProlog`.

**How it shows.** Slurm prints its own error, and the tasks run in `/tmp`. With `--prolog` alone, the centre's `SrunEpilog` then fails the step. With `--epilog` too, it can exit 0.

**Cause.** Those options replace the centre's hooks, so no program of the installation's runs beside `srun`. The kernel refuses Slurm's `chdir` with no request to the cache.

**Attempts.** The rule is to build no Slurm plugin. [A SPANK plugin](../holder.md#a-working-directory-in-the-cache) would mend it, and [a `cli_filter.lua`](site-step-runs-briefly-in-tmp.md) refused it on a job's node.

| attempt | result |
|---|---|
| tell from the task | Its variables differed from those of a task that was meant for `/tmp` only in the step's number, ports and process ID (24.11). |
| require a `TaskProlog` of every centre | It catches such a step only if `PWD` is in the cache. With it and `--chdir`, the task ran in `/tmp` and `srun` exited 0, in the four runs of the next row. It also [fails every container](reports-taskprolog-fails-every-container.md). |
| follow `slurmd`'s log, which names the directory, and cancel the job at that line | Too late: `srun` exited 0 in 4 runs of 4 (24.11). A fifth did not start, since the machine had no process IDs left. |
| a script named `srun`, first on `PATH` | A call by the full path ran in `/tmp` and exited 0. |
| that script in the place of `/usr/bin/srun`, on every machine | It fails in two ways, which follow. One run each, alike on 22.05 and 24.11. |
| let root into the cache | Not tried again. `allow_other` is ruled out, and [an overlay](centre-other-group.md) has been tried. |

The script in `srun`'s place refused a directory under `/treecache` where the node had a site helper's record, and otherwise ran the real program.
In a batch job it was exact: with whole nodes the step was refused, and on a shared node it ran in its directory.

- It cannot decide for an `srun` that makes its own allocation. From the login node, the same line ran rightly in its directory with `-n1`, and in `/tmp` with `-N1 -n2`, which filled the node. Both exited 0. To refuse both would fail a job that has no cache.
- Jobs that never use the cache notice it. Parallel debuggers find the ranks by `srun`'s own symbols: `gdb -ex 'p &MPIR_proctable' /usr/bin/srun` gave an address before, and "not in executable format" after.
  And `/usr/bin/srun` failed where the real program's new place was hidden, as in a container that binds only Slurm's own files.

**Remedy.** `srun --chdir=/ env --chdir=DIR PROGRAM`.

A further reader (a model) agrees that this is a limit, by reasoning only: with both hooks replaced, nothing of the installation runs before the task.

## A second kind, which is fixed

An `srun` outside the job's nodes could not see which directories are cached in place there, so its step also ran in `/tmp` and exited 0.

Now the site helper keeps an empty file for each cover, at the same path below `/run/treecache/job/covers`. The `SrunProlog` of such an `srun` tries to `sbcast` a file to its directory's path there.
"Not a directory" means that a cover is on the way. Nothing is ever written, and storage is not touched. Each symlink on the way is asked about too.

An earlier reader feared that every step of every job would wait for this. An `srun` on one of the job's nodes asks nothing, and any other asks only its step's nodes, for which it must wait anyway.
On a busy machine, ten steps took 4.8 s with the question and 5.5 s without on 24.11, and 6.2 s and 4.4 s on 22.05. It was not timed on many nodes. Each question leaves three lines in `slurmd`'s log.

**Test.** "cover by option" in `TestHelperStepsFromALoginNodeStartWhereTheyWereMeantToOrFail`.
