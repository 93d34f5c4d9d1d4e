# How are 20,000 hosts started, though some are late and some dead?

## The problem

Two things stopped `treecache run` short of the size at which the cache itself had run.

- **Under Slurm the roll call might never end.** It abandoned a step after a gap of 1.5 s, and the next step had late tasks of its own.
  On a real Slurm of 20 nodes, with one task of each step 2 s late, the launch failed at a timeout of 20 s, after 27 steps.
- **Under PBS and Flux the launcher ran one `ssh` or `flux exec` for each host.** Each costs a process, a thread and three descriptors, and Go aborts at 10,000 threads.

## The roll call

Slurm aborts a step 11 to 20 s in if one of its hosts is dead, so agents may start only in a step whose tasks have all answered. Until then a late host looks like a dead one.

| option | verdict |
|---|---|
| wait longer, or longer for a larger job | Not built. Every dead host then costs that wait, and any fixed wait has a task that is later still. |
| abandon, and double the wait for the next step | Not built. It ends, but a large job would always pay for two steps in a row. |
| read `srun -v` for the hosts that have launched | Not built. Its text is no interface. |
| **keep the step, and start a spare on the hosts that have answered** | Built. The first step to be complete takes its hosts. Each spare waits twice as long before it starts one of its own. |

On a simulated clock, with one task in 100 late in every step (`TestEveryLiveHostGetsOneAgentThoughEachStepHasLateTasks`):

| hosts | dead | late by | all agents start after | steps |
|---|---|---|---|---|
| 4 | 1 | | 1.5 s, as before | 2 |
| 20,000 | 0 | 2 s | 2 s | 2 |
| 20,000 | 0 | 60 s | 60 s | 6 |
| 10,624 and 20,000 | 10 | 2 s | 5.5 s | 3 |

The price is a step that is not needed whenever a task is over 1.5 s later than the one before it. Its shells only wait for a line of input.
On a real Slurm of 16 nodes, the launch that is described above ran in 6 s. Its job had 7 steps, with the user's two.

## Branches

| option | verdict |
|---|---|
| one `flux exec` or `pbsdsh` for all hosts | Not built. The first passes on no input while any broker hangs ([other-schedulers](other-schedulers.md)). There was no PBS to try the second on. |
| the site's tree (`fanout`), over `ssh` | Not built. A parent adopts all children of a host that is 0.5 s late, which a login often is. So the launcher's count would have no bound. |
| the agent itself starts its children | Not built. It saves a login at each level, but the agent could not end before its children, and its crash would be their loss too. |
| **a spawner beside the agent of each branch's head** | Built. It keeps nothing that its successor needs. |

The launcher deals the hosts into up to 8 branches, and each head into up to 50. So three levels reach 20,800 hosts. Up to 50 hosts are started directly, as before.
Hosts are shuffled first, since a dead rack would otherwise hold all the heads. A spawner copies its input to its hosts and their lines to its output, so the launcher sees what it would from `srun`.

- **A head that is late** by a second has the next host started beside it, and the first to be up gets the branch.
- **A head that is lost,** or silent for 4 s, is replaced by the next host. That costs its parent two more commands, whatever the branch's size. The new spawner attaches to the running agents, which repeat their state.
- **A host that has been ready gets no second agent.** After a reboot, that one would hide the loss of its ranks' mount.
- **A head whose `ssh` reaches nobody** reports none of its hosts as lost, and is replaced: [after 10 s](bugs/head-hangs-or-dies-at-start.md), if it hangs.
- **Whether hosts can reach each other** is tried on 8 pairs before a job is dealt. If they cannot, the launcher starts all itself. It refuses a job that its limits on files and processes would not hold, or that has over 9,000 hosts.

### What failed

- I first gave the launcher 16 branches. It then held 127 descriptors, but logins of over 3 s would have taken it past 200. With 8 it holds 75, and the simulated start takes 7 s and not 6.
- A Flux broker kills a command whose `flux exec` dies. On a real Flux of 12 hosts, killing three spawners and their `flux exec` processes cost 6 of the 12 agents. Under `setsid` it cost none.

## Figures

The real launcher, with mocks of `srun` and `ssh` that run the real spawners. Ten hosts are dead, a login takes 0.2 s, and one in 100 takes 2 s more.
The machine was busy, and these times include the late tasks' 2 s. Mock agents fetch no program and start no node.

| launcher | hosts | start, s | end, s | threads | processes | descriptors |
|---|---|---|---|---|---|---|
| `srun` | 10,624 | 4.8 | 0.4 | 20 | 13 | 48 |
| `srun` | 20,000 | 5.3 | 0.6 | 23 | 13 | 49 |
| `ssh` | 10,624 | 6.9 | 0.3 | 41 | 19 | 74 |
| `ssh` | 20,000 | 7.0 | 0.6 | 41 | 19 | 75 |

Each row is one run. The dead hosts were dead from the start. Flux takes the path of `ssh` with another command, and has no mock of this size.

To repeat this: `go test ./internal/launch -run XXX -bench StartAndEnd -benchtime 1x`. No other host ran more than 104 commands at once in the simulation.

On real programs, with hosts that were namespaces of one machine and branches of 4 in place of 50:

| trial | result |
|---|---|
| 20 hosts with `sshd` and a PBS host file; a head's link is cut while a rank runs | Its hosts were attached again after 5 s. The job exited 0, and only that host had processes left. |
| 12 and 14 hosts of flux-core 0.92; all three spawners are killed | No agent was lost, and the job exited 0. |

No PBS server was run, and no real job was large enough for branches of 50.

## What is left

- Under Slurm, `srun` itself has a connection to each host. So has the user's own.
- Every host's lines still end at the launcher, though it has a connection to only a few.

## On a quiet machine

`go test ./internal/launch -run XXX -bench StartAndEnd -benchtime 1x` at e5564d6c, three runs. The schedulers are mocks, ten hosts are dead, and one task in 100 is late by 2 s.

| start and end, seconds | 10,624 hosts | 20,000 | threads; processes; descriptors, at most |
|---|---|---|---|
| `srun` | 4.7, 4.8, 4.9 | 5.0, 5.2, 5.3 | 23; 13; 47 |
| `ssh` | 6.8, 7.8, 7.9 | 8.1, 8.4, **10.1** | 41; 19; 73 |

So one run of twelve missed the 10 s. All the mocked hosts share that machine's cores.
