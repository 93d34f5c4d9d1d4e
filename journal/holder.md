# How does root's part keep its rule when something dies?

The rule is that a call on `/treecache` is answered by the job's front, or the job is cancelled before the call returns.
No errno would do instead, since `glob`, `import` and the loader take each for "not found". The tests are in `e2e/holder_test.go`.

## Who watches

The holder and the listener each keep every FUSE connection open, so the death of either, or of the front, makes calls wait and not fail.
A connection is overdue after 20 s with requests and no heartbeat. The watch counts its own ticks and skips those of a suspended job.

| how to tell that the job suffers | result |
|---|---|
| the connection has requests | the first form; the cache's own processes and the kernel leave requests too, so it ends jobs that never called |
| read the requests of a dead front | not built: those that it had read already are invisible, and a call can wait behind another's with no request of its own |
| also need a thread of the user's, not descended from the holder, that has been in one sleep as long | kept; threads are looked at only after 2 s of silence |

The last can still blame the cache for a thread that waits 20 s for other storage while a dead front has a request.
At first it also counted the idle threads of any FUSE server of the user's, and the calls of their other jobs. The first test missed both, since it left no request at all.

The listener first acted 2 s later than the holder would. It now acts only while the holder sends no heartbeat, since it cannot see where a process such as `sshd` sleeps.
Sending that heartbeat from the watch's own loop was wrong: it stopped during a cancel, and the job was cancelled twice.

### If both die

`pkill -KILL treecache` closed the last descriptor. Calls then gave `ENOTCONN`, and the job completed. Only the last option was built.

| option | result |
|---|---|
| the listener cancels the job when the holder dies | ends jobs that never use the prefix, and misses a kill of both at once |
| the view's service notices | root does more, and calls fail until it has been restarted |
| a `TaskEpilog` looks at the mount | the job would run to its end on wrong answers |
| a shell of the user's keeps the descriptors, and becomes a watch when the listener dies | kept; it costs each host one idle `sh` |

## Ending a job

At first the caller got its error once `scancel` had returned. An independent tester found that 14 of 16 careless programs then exited 0 before Slurm's signal came, so `srun`, `salloc` and `sbatch --wait` did too.
One that traps `SIGTERM` always did. Now Slurm kills the batch script first, wherever it is, and the host kills the job's processes before the call returns. So a batch job's state is mostly `FAILED`.

That kill spares the cache's own processes. When it did not, a caller whose request the front had read waited 51 s, until the watch aborted the connection. It also spares what the user ran there before the job.

A mount of the job's own cache that died under ranks ended nothing unless they called again, since ranks were known only by a variable that `run` sets. A rank now counts if it has a file there, or names the prefix.

## Suspension

A suspended job's mounts stay, and give `EACCES` to another user's job on its nodes, under its covers too. A storage view on top would take more of root's code, and would show live storage to a job that resumes first.
So a job that `slurm.conf` lets be preempted by suspension gets no holder. [Other ways to suspend it](bugs/centre-other-jobs-mount.md) are a limit.

## The deadlock

A mount waits, unkillably, for the lock of the directory beneath it, and a lookup in the trap has that lock. So the trap answers a lookup in its top at once and holds the caller's
next request, and mounts are made by a process with no FUSE descriptor. [What that answer says](bugs/centre-trap-invents-top-name.md) depends on the call.

The test holds `move_mount` by `strace`, stops the holder, starts a lookup, sees the mount in state D, and kills everything. All end.
On Linux 7.3 a lookup by `stat` or a plain `open` did not block the mount, as we had expected it to. One for `O_CREAT` did.

## A working directory in the cache

`slurmstepd` enters it while its real user is root, which FUSE refuses. It then prints an error, starts the task in `/tmp`, and the step exits 0.

| option | why not |
|---|---|
| `allow_other` | the user's own process serves the mount, so they could show root or another user any program in a covered directory |
| a SPANK plugin that enters it later | would be right, but needs C, built for each release of Slurm |
| a `TaskProlog` that fails the task | kept; it costs each task one `sh` |

Neither 22.05 nor 24.11 tells a task prolog which directory was meant.

| how it learns that | result |
|---|---|
| from the job's `srun` processes on its host, or else `PWD` and the job's directory | the first form; it missed `srun --chdir` from a login node, and refused `--chdir=/tmp` from a shell in the cache |
| it need not, if an `SrunProlog` fails | `srun` says that it aborts the step, and starts the tasks; 24.11 even exits 0 |
| nor if that kills `srun` | `salloc` turns `SIGKILL` into status 0, and on 22.05 the job's script hung |
| an `SrunProlog` sends the hosts a refusal by `sbcast` | kept; on shared nodes that finds no directory, and the step rightly runs |

## What was left behind

| left | cause | cure |
|---|---|---|
| a dead holder's cover | the epilog walked there with only the user's file-system ID, which storage on FUSE refuses | a process of the user's, with the right to unmount |
| 20 MB in `/tmp` | with `proctrack/cgroup`, Slurm kills the listener before the epilog | the holder runs `site tidy` as the user |
| a dead holder's agent | with `job_container/tmpfs`, its socket has gone with the job's `/tmp` | the listener kills it |
| an agent's directory | the listener killed an agent that had no socket; by reasoning, it was ending by itself just then | the listener clears the directory of each that it kills |
| a dead holder's mounts on the prefix, once | by reasoning, not by a trace: its last mount waited for a call in the trap until the job was cancelled, and landed after the epilog had read the mount table | read that again before each unmount |
| the job's cgroup | the holder had made a leaf in it, and restarted the listener there as the job ended | use the cgroup of the extern step's `sleep`, and stop when that has gone |

A plain `df` started the job's cache, since the mount table still listed the storage view's binds under the trap. The trap could have answered for those names only by inventing attributes.
So the view removes its binds while a job holds the prefix.

## Limits

- If the holder, the listener and the standby all die, a call with no live front fails, and nothing cancels the job.
- If the holder dies and Slurm then kills the listener, the cache's directory in `/tmp` stays until the user's next job there.
- [The list of bugs](bugs/README.md) has others, whose names begin with `centre-` or `site-`.
- No test reboots a node. All of root's state is in `/run` and the mount table.
