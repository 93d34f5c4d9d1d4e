# How do 9,600 hosts get the program, though some are broken?

## The problem

`srun --bcast` fails on every node if one has a full `/tmp` or drops its link, and cannot reach a `/tmp` that a plugin has made private. The fallback, and `ssh`,
sent the program from the launcher to each host: 109 GB at 9,600 nodes. `srun` frees its input's buffers only when all nodes have them, so one bad node stalled that pipe for all.
The description's broadcast fell back to the same pipe, and read up to 64 MiB from a stranger before it checked the seal.

## Options

| option | verdict |
|---|---|
| broadcast again without the bad node | A dropped link shows only after Slurm's timeout of 10 s or more. No help with a private `/tmp`, or with `ssh`. |
| read it from shared storage | That is one place too, and the one that the cache is there to spare. |
| a tree of `ssh`, or of steps | An interior host's death closes the input of all below it. A step for each branch is thousands of steps. |
| the launcher as a tracker, which tells each host whom to ask | 9,600 connections to one port at once, and nodes may not reach a login node at all. |
| waves of sources on `srun`'s input | The last wave lists 1,200 addresses, to each of 9,600 hosts. |
| **a fixed tree in the step's arguments, which a shell climbs** | Built. Slurm passes arguments down its own tree, and only an eighth of the hosts are parents. |

Three **seeds**, far apart in the list, each get the program on the input of a command of their own. Every other host runs a line of bash, which fetches it through `/dev/tcp`
and checks its SHA-256. The agent then serves it in turn, and later the sealed description. A host asks its parent for a second, and then any host before its parent.
Asking at random from the start would pile the whole job onto the few that have it. A stranger's connection is allowed 128 bytes, and 256 such may be open.

This replaced `--bcast`, the pipe, the broadcast package and its repeated requests. It needs bash on the nodes.

## One step, with its own roll call

Slurm aborts a step 11 to 20 s in if one host never answered. The roll call used to be a step before the agents' step, so a link that dropped between the two ended every agent.
Now the step's own tasks answer first, and go on only if all have. Otherwise those that answered get a new step. A healthy job has one large step, where it had two.

| 90 nodes in namespaces, on one machine at a load of 100 to 180 | 4be865c | now |
|---|---|---|
| MB that the launcher sends: Slurm; `ssh` | 54; 1,056 | 39; 37 |
| seconds to ready under Slurm | 2.1, 3.1 | 3.4, 3.9 |
| under `ssh` | 3.4 | 3.8 |
| two first-level parents have a full `/tmp` | not run | 3.5 |
| and a seed and another parent are cut off | not run | 7.9 |

So a healthy start on one crowded machine is about a second slower. Seeds start before the rest, and all 90 hashes share its cores. No real Slurm of thousands of nodes was at hand.

## Choosing the network

Names may lead to a management network. Each host reads its interfaces' speeds, and tries those that beat the one by which it found its parent. It checks who answers,
since every host may have the same address on a bridge of its own. The tree's edges join all hosts, so this needs no further round. The launcher takes the fastest that works on
99 hosts in 100. To ask for all would put every large job on the slow network, and a host with no fast link cannot run MPI anyway. An interface whose speed is unknown is never left.
The program itself still goes where names lead. Only veth devices with a forged speed were tested.

## What was checked of others' software

- Slurm 26.05 has `SLURM_JOB_EXCLUSIVE`, and `%h` is `NO` for a job that shares nodes. That is from an emulator's notes and a compiled source; no 26.05 was run. Counting CPUs alone
  would take a job for shared wherever cores are kept for the system, so older releases still go by `%h`.
- `n01-04` may be a range, but `c3-12` is a usual name. A host file is refused only if all such words could be separate rising ranges, and the first does not resolve. Slurm's lists never are.
- CPython 3.15.1 has two flags in an import's argument, one for `lazy`, and loads `None` by an instruction of its own.
