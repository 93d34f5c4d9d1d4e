# Supervising a machine's nodes

## The problem

One program must run up to 2,000 nodes (4,000 processes) on a machine, or 40 on one core, restart and
resume them, and leave nothing behind. All figures here are from a 32-core machine that other work kept
at a load of 70 to 145, so compare them only with each other.

## One reaper, not os/exec

`os/exec` holds a thread for each child that it waits for, and never hears that a child is stopped.
4,000 children and their ranks would come near Go's limit of 10,000 threads. `internal/proc` collects
every exit and stop from one goroutine; the supervisor had 50 threads at 200 nodes. The price is that
`os/exec` (for `fusermount`) may be used only under its lock. A pidfd for each child was the other
option, not built: it shows no stops, and reaps no orphans.

The supervisor is a subreaper, so a rank's descendant that calls `setsid` is still found and killed. A
process group would miss it. It finds descendants from `/proc/PID/status`. The first version read
`/proc/PID/stat`, and twice a whole test run hung for minutes. The cause was not caught in the act. The
suspects were the two reads of strangers' files that can block on a process stuck on a FUSE mount: `stat`
here, and `cmdline` in the tests. Both are gone.

## What a node costs to start

The guess was that decoding the job file and package initialisation would matter. They do not: 20,000
nodes encode to 102 kB and decode in 2 ms, and no package takes 0.5 ms. Threads do. The first run of
2,000 nodes used up the machine's 32,768 process IDs at node 1,850.

| children | threads a node | 40 nodes on one core: start | page faults |
|---|---|---|---|
| as subcommands, two cores each | 15.1 | 2.4 to 2.6 s | 87,000 |
| started before `main` installs signal handlers | 10.6 | 2.3 to 2.8 s | 80,000 |
| that, and `GOGC=400` (not kept: little gain, more memory under load) | 10.2 | 2.0 to 2.3 s | 68,000 |
| that, and `GOMAXPROCS=1` | 8.1 | 1.7 to 1.8 s | 59,000 |

The fear was that with one core a process blocked in a read of `/dev/fuse` would starve its other
goroutines. The opposite held. Seconds for each node's rank to read the 120 or so files of Python's `encodings` and,
on four cores, the interpreter too:

| nodes, cores | `GOMAXPROCS` 1 | 2 | 4 |
|---|---|---|---|
| 4, 4 | 0.68 to 0.76 | 0.81 to 0.84 | 0.79 to 0.87 |
| 8, 4 | 1.18 to 1.25 | 1.44 to 1.58 | 1.29 to 1.33 |
| 16, 4 | 1.79 to 2.29 | 2.16 to 2.59 | 2.51 to 2.88 |
| 40, 1 | 9.3 to 9.8 | 18.7 to 19.4 | |

So a child gets one core once nodes fill the machine. 2,000 nodes then started in 6.6 s with about 19,000
threads, and a job that cannot fit the limits is refused before it starts. These runs had one stripe, but
for the last. What remains is spread thin: page faults and TLS handshakes are about 15% each.

## A dead mount stays

Unmounting after a front dies would show ranks an empty directory, and Python would take that for missing
files. So a dead mount stays until the job ends, and children die with the supervisor by SIGKILL and not
by a signal that would let them unmount. For the same reason a signal simply kills a front. At the end,
ranks go first and mounts after.

## What lies under the mount

That was not enough. `fusermount` will not cover a dead mount, so an ordinary user's restart showed the empty directory
for a moment. And a `treecache node` that got SIGTERM removed its prefix, as root too. A rank that read one file in a loop
through five restarts got ENOENT in all three cases.

| option | verdict |
|---|---|
| mode 0 on the bare mount point | `fusermount` must enter it and be able to write there, and root ignores modes. |
| mount elsewhere and rename | A mount point cannot be renamed. Its parent can, but the cache process works there, and it may be a mount point itself. |
| the prefix as a symlink to the newest mount | Real paths would no longer begin with the prefix. |
| **a symlink to itself for each name in `/`** | Built. Every path that could exist gives ELOOP, to root too. |

ELOOP is not ideal, since `pathlib` takes it for "does not exist". A target that is too long would give ENAMETOOLONG,
but it needs a block on a disk that may be full, and `realpath` would hand it on.

`treecache node` now leaves that directory behind while a process has the prefix in its environment, and a later job's
sweep leaves a killed job's mount alone likewise. The end of a job cannot: `treecache stop` itself runs with the prefix set.

## Telling hung from starved

A child is probed every 4 s and killed after nine 2 s beats with no answer. Beats count only when the
supervisor is awake for them, so a paused machine does not wake up and kill everything. 18 s leaves a new
cache process time to meet a read's deadline: the test with a process held by `ptrace` gets its data at
18.2 s. With 20 nodes and 200 spinning ranks on one core for a minute, nothing was killed.

With 40 nodes and 80 spinning ranks a starved cache process once was. The 18 s were not what they seemed: a
probe gives up after the link's 1.5 s, so a process that always answers in 2 s never answers. The same load
for 70 s did not show it again, nor did a starved supervisor, whose late ticks do not count. It reproduces with
the cache process alone at idle priority, on one core with 40 spinners: killed once in 45 s. Now a failed probe
is excused while one of the child's threads is runnable and it has had under 5 s of processor time since it
last answered, and the same run killed nothing. A stopped or deadlocked child is not excused, and a spinning
one only for those 5 s. A probe without the link's limit was the other option, not built: it would not cover
a child that is starved before it listens.

## Whose directory

A lock file marks a directory as a node's, and only known names are ever removed. The first version
removed the mark even when a file that it did not know remained, and the next job then refused the
directory. Now the mark stays as long as anything else does.

## Starved fronts

At 2,000 nodes on 32 cores, 3 runs in 7 gave ranks ENOTCONN, because fronts were killed as hung. A process that was
only waiting for a core was excused when its probe failed, but a front's probe blocks and never fails. The excuse is
now considered at every beat. Three runs then had no error, which is too few to call it cured, and one still
replaced some cache processes.

## Where the start and the end go

Milliseconds from the start of `treecache local --nodes 16 -- true`, three runs on a busy machine:

| all children run | a root is elected | storage may be read | pins are published | ranks start |
|---|---|---|---|---|
| 44 to 64 | 78 to 88 | 105 to 108 | 133 to 144 | 146 to 164 |

I expected processes and the election to matter. They hide behind twice the clock skew of 50 ms: once so that finished
writes are before the instant on every clock, and once so that the instant has passed on every clock. Ranks cannot start sooner, since they
may write beside what is yet to be pinned. So the start was left alone.

| from the last rank's exit to the return, median ms | before | after |
|---|---|---|
| 16 nodes, nothing read | 81 | 57 |
| 4 nodes, each has read 1 GiB | 508 | 394 |

25 ms went to reading every process's status in search of leftover ranks. A subreaper with no unknown child has none, and
`waitid` tells that cheaply. The rest is the kernel's freeing of pages, 230 ms a GiB for the mount and 120 for the cache, which now
overlap. Leaving that to a process that outlives the command would hide it all, but a script that next
unmounts the disk, or starts another job on it, would find it still in use.

## A signal that never came

An independent check stopped fronts with SIGSTOP while 100 busy loops a core came and went. In 4 of 6 runs one was never resumed, and was killed as hung.
With idle cores, 103 stops lost none. In each case that was looked into, the supervisor had SIGCHLD pending, and a thread waiting in its `statfs` probe. Linux had given the signal to that thread, and a
wait for FUSE ends only for a fatal one. So the news that would have ended the wait was behind the wait. Busy cores only make it likely that a probe is out at the moment of the stop.

Blocking signals on the probing thread would mend that one call. But the supervisor and the launcher make other calls on the mount and on storage, so `proc` now also looks
for news of its children every second.

The next check found a second way to the same end, in `local` only: a call took 42 s. A rank's program was on stalled storage, and `proc` holds a lock until a child's `exec` has
succeeded. To drop the lock would not have done, since Go forks with `vfork`, and that thread holds up the collector's next pause too. Ranks now start as this program, which then becomes
the command. The same script then had its answer within a second.

That left two things. The call still took 42 s if this program was itself on the stalled storage ([below](#a-program-on-stalled-storage)). And 1 rank of 40,000 outlived a killed `local`: Go may
`exec` from any thread, and only the first has the parent-death signal. With the first thread locked, none did, though so rare an event proves little.

## A program on stalled storage

Users keep programs in their NFS home. With `local` or `node` run from the stand-in, a stall, and then a killed cache process, a read
of a file on healthy storage got EIO after 25 s: the replacement's `exec` was waiting. A page fault can hold up any of the processes likewise.

| option | verdict |
|---|---|
| lock the program's pages in memory | The usual limit is 8 MiB, and `exec` still asks storage about the file. |
| a copy in the state directory | That may be `noexec` or full, which `local` and `node` allow today, and a killed job would leave the copy. |
| a copy for the children only | The supervisor's own page faults remain. |
| copy only if the file is not on a local disk | It saves the cost below, but an overlay or a loop device hides what lies under it, and the tests would seldom take that path. |
| **always `exec` a copy in a memfd** | Built. It has no name to clean up, and the process ID, descriptors and arguments stay. Children get it through `/proc/self/exe`. |

The `exec` comes before signals are caught, and from the first thread, so `nohup` and a parent-death signal still hold. A system that forbids
it gets a warning: to refuse would stop jobs whose program is on a local disk. `--in-place` ranks still pass through the original file, as
`treecache exec` does, since `nsenter` needs a path. That holds up only a rank that has not started.

I expected the copy to read far more from storage than page faults do. But readahead was already bringing 12.7 MB of a 13.8 MB program. The first
version copied the whole file, which for a build with debugging tables is 20 MB and took 229 reads against 187. Now it stops after the last segment.

| one `node` with one node, on four cores of a busy machine | release build: before | after | plain `go build`: before | after |
|---|---|---|---|---|
| storage operations from start to end, readahead of 128 KiB, 2 or 3 runs | 212 to 213 | 198 to 202 | 208 to 225 | 199 to 200 |
| the same, readahead of 1 MiB | 67 | 68 | 62 | 70 |
| ms until ready, from local disk, median of 20 | 22 | 34 | 22 | 33 |
| ms for `local --nodes 4 -- true`, likewise | 160 | 169 | 153 | 177 |

The processes map the same 12 MB as before. But it is now part of a 14 MB copy that the kernel cannot drop, and that two jobs on a machine do not share.

## Saying once that a command cannot run

Each rank finds that out for itself, so 1,024 ranks said it 1,024 times. A pipe for such news would have taken a descriptor number that the
user may be passing to ranks. Trying one rank first would make all wait for it. And ending the job at the first failure would let one node's dead
mount end healthy ranks. The supervisor already carries ranks' standard error, so it drops repeats of that one line. With `--in-place` too.
