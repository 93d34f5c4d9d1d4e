# At a centre, some kills of a host's listener still fail a job, or go unnoticed

Case: `centre-killed-listener`. Section: 10. Status: open.

**Found by** an independent tester (a model) of a centre's installation, and its developer (a model).

**How it showed.** A listener was killed in the first 0.3 s of a `run`. In 3 tries of 4, that host's ranks waited 25 s and failed.
And by the code, if the holder, the listener and the standby are all killed, calls with no live front give `ENOTCONN`, and nothing ends the job.

**Cause.** A `run` asks each host for an agent only once. And a FUSE connection ends with the last process that has its descriptor.

**In part.** A host rejoins the job's own cache, and [the standby](../holder.md#if-both-die) outlives a kill of every process that is named treecache. The early kill fails the job loudly, and was left as it is.

**Attempts at the three kills.** One of the three is root's process, so it takes root. The script shows it.

| attempt | result |
|---|---|
| The view's service looks every 10 ms, and ends a job that nothing watches (commit b301124e, removed by the next). | A call that came 2 s later was never made, 3 times of 3. But a call that was waiting at the kill failed first, and its job completed, 5 times of 5. It also ended 3 of 3 jobs that never used the prefix. |
| Keep the descriptor in no process, but in a socket that is in flight to itself. | Linux collected it, and a call gave `ENOTCONN` a second later. |
| Keep it in a process that cannot be killed, since it waits for a request that was read and not answered. | On a bare FUSE mount, that outlived `SIGKILL`. But so did the next caller, until a forced unmount, and Slurm drains a node for such a process. |

So a watch is too late once the connection has ended, and each further keeper is only one more process to kill.

**Not tried.** systemd can keep descriptors for a service that it restarts. That might end this, at the price of more code that runs as root. The test centre has no systemd to try it on.

An independent tester (a model) ran the script, which showed the bug, and agrees by reasoning that this is a limit by its failed attempts, though not by proof, since systemd remains untried.
