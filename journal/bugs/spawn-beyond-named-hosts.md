# `MPI_Comm_spawn` beyond the machines of `--hosts` still runs nothing, and `run` exits 0

Case: `spawn-beyond-named-hosts`. Section: 7. Status: open.

**Found by** the developer (a model) who fixed [`launch4-spawn-beyond-hosts-runs-nothing`](launch4-spawn-beyond-hosts-runs-nothing.md).

**How it showed.** With a tree in place, `--hosts` named two machines, and `mpirun -H` a third. Open MPI said "The specified fork agent was not found", and exited 0.
The same must follow with no `--hosts`, if the other machine lacks treecache at the launcher's path.

**Cause.** Open MPI 4 sets no exit status when it cannot find the fork agent. So that must be on every machine, load no library, and cost storage nothing for each host. No program is known to be all three.

**Refused in part** by dfbfdc6a. With `--hosts` and a tree in place, `mpirun`'s `-H` or host file may not add a machine. A line that has none of the cache's names passes, since it may call them by others. The first script was then refused 5 times of 5.
That also refuses a job that leaves the further machine idle. `TestWithATreeInPlaceMpirunIsRefusedAMachineBeyondTheNamedHosts` fails without it.

**What is left** is a machine that the line does not show. The script now names it by `add-host`, in the call itself.

**Tried and wrong.** Only the first was built.

| fork agent | why not |
|---|---|
| `/usr/bin/env` | It [loads live code](last4-fork-agent-loads-live-code.md). |
| the installed program, for any job | Each of 9,600 hosts would read it from storage, and hosts need not have it. |
| the dynamic loader, before the launch's copy | It runs a static program only from glibc 2.35, so right jobs would crash on older hosts. |
| one that is set by a file on the cache's hosts alone | The worker would run, and read live storage with no error. |
| the same, with `orted` wrapped too | An idle machine with no cache would stop a right job. |

**At a centre.** It shows only in a launch that does not get `/treecache`, as when `--hosts` leaves out one of the job's nodes.

**Why it is a limit.** The table has every kind of program that could be the agent. Nor does the line show the case: it does not say whether ranks will spawn, and `MPI_Comm_spawn` can name further hosts itself.
To delete the fork agent would end this row, and bring back [workers that read and write live storage](clients4-workers-miss-in-place.md) in every job that spawns. Since [the rule for namespaces](../who-enters-a-namespace.md), a user with a further group meets this only with `--in-place`.

**Checked.** An independent tester (a model) saw it in one run of the script, and agrees by reasoning that it is a limit.
