# Starting the cache on an allocation

## The problem

`treecache run` must get a program and a secret to every node without touching shared storage, must
not be held up by a few bad nodes, and must leave nothing that blocks the next job. The options were
tried on a real Slurm 22.05 whose nodes are namespaces (`testbed/slurm/cluster`, up in 2 s).

## One step, or a roll call first

The first guess was one step: `srun --no-kill --bcast treecache node`. `--no-kill` reads as if it
covered a dead node. It covers only one that dies *after* the launch. With one slurmd of four out:

| step | slurmd killed | slurmd stopped |
|---|---|---|
| plain `srun --no-kill` | three tasks start at once; the whole step is aborted after 11 s | aborted after 20 s |
| `srun --bcast` | fails after 11 s; no task starts | fails after 10 s |
| `srun --bcast` on the three live nodes | 0.1 s | 0.1 s |

The first row is useless for the cache but ideal for a roll call: live nodes answer at once. So a
shell step calls the roll and makes each private directory, and the broadcast goes to those that
answered. Latecomers get a step of their own. It costs one more step (a bare `srun true` takes 0.12 s
here). With a dead node the start took 3.2 s, 2 s of it patience, against 0.7 s without; both on a
busy machine.

Sending the program on srun's standard input would have saved the step. It was not built: srun sends
its input to each node itself, which is 125 GB at 9,600 nodes, where `--bcast` uses Slurm's tree.

`SLURM_JOB_NODELIST` was a second wrong guess. After a node was set down it still said `n[1-4]`, and
`squeue` said `n[1-2,4]`. So the launcher asks `squeue`.

How the start was later made to scale is in [start-at-scale.md](start-at-scale.md).

## Agents say where they listen

`treecache node` takes a finished plan, so its port is a guess, and one in 6,000 pairs of jobs on a
node would clash. It also cannot know other hosts' addresses on `ib0`. The launcher hears from every
host anyway, so an agent binds a free port first and says so, and the plan is finished from the
answers. Hosts that have not answered go last in the node list, away from the top of the trees.

## Ending

At first an agent ended when its standard input did, which covers a killed launcher. But one broken
`ssh` connection would then unmount a healthy node, and its ranks would get ENOENT for every file.
Leaving the dead mount would give honest errors, but litter. Now the launcher says `stop`, and an agent
that loses its input without that word serves until no process has its prefix in its environment.

Agents ignore SIGTERM. At first the nodes' processes did not. `scancel` signals every process of every step at once, and
a rank that read a file in its SIGTERM handler got ENOTCONN. The test that showed this is
`TestRanksKeepTheCacheWhileTheyHandleScancel`.

Nothing can clean up after SIGKILL. So each job has a directory with a random name, locked by its
owner and swept by the user's next job, and the cache file is unlinked as soon as the node is ready,
since on a diskless node it is memory.

## Outside Slurm

Large jobs now use [branches](branches.md). At first there was one `ssh` for each host, all from the launcher. A tree of `ssh` would scale further, but the death of
an interior host would close the input of every agent below it, and end healthy nodes. `mpiexec` was
not used as the starter, since it gives its input to one rank and ends all ranks when one dies.

Seconds from `treecache run` to ready, three runs each, with the 19 MB unstripped program. All nodes
shared one machine of 32 cores that was busy with other work (load about 55):

| nodes | Slurm | ssh |
|---|---|---|
| 4 | 0.47 to 0.48 | 0.65 to 0.68 |
| 16 | 0.70 to 0.71 | 0.85 to 0.90 |
| 64 | 1.68 to 1.80 | 1.68 to 1.81 |
