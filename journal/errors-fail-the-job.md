# A job that the cache gave an error does not exit 0

## The problem

Programs swallow errors. With one directory or file changed mid-job, and exit status 0 each time:

| program | got | now |
|---|---|---|
| `os.walk` | 1,196 of 1,200 images | the same, and status 1 with the directory's name |
| an HDF5 virtual data set | zeros | status 1, with the source file's |
| `np.fromfile` (numpy 2.5) | an array of full size, with only its first MiB filled in | status 1 |

[Killing](failed-searches.md) had grown a search of heaps and a watch on Python's calls to catch more cases, and still killed the wrong processes:
a reader of `model.pth`, pytest, and the user's own shell. With a failing status as the backstop, those are deleted (last in 4be865c), and killing has [one rule](../docs/mount.md#code-that-cannot-be-fetched).

## Where the record is kept

| way | verdict |
|---|---|
| ask every node's counters at the end | A node whose front or cache process has died forgets, and `-q` would pay for a survey. |
| a file in the node's directory | The disk may be full or stalled. |
| **the front writes to its supervisor's pipe before it replies, and the agent passes that on at once (kept)** | It needs no descriptor, and outlasts any later loss. |

`stop` used to look for a phrase in the daemon's log. The daemon now leaves its result in a file of its own, which says "killed" until then.

## A mount that dies under ranks

A host that is lost whole says nothing, so the launcher must know beforehand whether it had ranks. To fail every job that loses a host would break "a fault that gave no rank an error fails nothing",
and to kill every rank with its front would deny readers of data their error. So each rank enrols with the front, the supervisor holds a pidfd for it, and the agent says when its host becomes occupied and vacant.
That is two lines a host for each step, and no polling. Enrolling costs a rank about 1.5 ms of CPU, of the 11 that its start takes (200 ranks on 4 cores of a busy machine, median of 5). JSON in place of gob gained nothing.

The same exchange mended three other things. The front makes the tether itself, and so can refuse a rank aloud: with `ulimit -n 1024` and four steps of 300 ranks, 0, 75, 290 and 292 were killed in silence, and now none is.
It still knows a rank when it has no descriptor left to read `/proc`. And it raises the rank's `oom_score_adj` by the cache's share of the job's memory, since a user cannot lower the front's. The full 1000 would
make our ranks the first victims of any other job's leak on a shared node. The test compares the kernel's scores; no real shortage was tried.

## Which errors a rank saw

- **Read-ahead.** A failed read of several pages is read-ahead, and the kernel asks again for each page that is needed. But a read of one page can be read-ahead too, and nothing in the request says so.
  Counting only a page's second failure would miss reads that had no read-ahead before them. The caller's `wchan` tells: only a thread that waits for the reply itself sleeps in FUSE. If that is hidden, the error counts.
  A hidden `wchan` reads "0". So does that of a thread which has just gone to sleep, in 326 of 13,580 looks on busy cores, and that failed a healthy job in 1 run of 60.
  The first fix looked again at every "0", for up to 0.5 s. It was run against that one test only, and made each error of a hidden reader take the whole 0.5 s, which another test caught.
  The link to the executable needs the same right, and is refused outright, so that now tells the two apart.
  Direct reads are marked, and always count.
- **Outsiders.** The user's shell and a rank that some launcher started with no environment look alike. So such a process counts only while no rank is enrolled on its node, or if its program lies under the prefix.
  One that reaches a busy node by ssh, with no variable and a program from storage, is taken for an outsider.
- **pytest** asks for `pyvenv.cfg` and `__init__.py` in every directory beside the path to its tests. I had guessed that the watch on imports killed it, but it was those names.

## What I got wrong

Two old tests caught holes. A host whose ssh connection alone is lost goes on serving, and I failed that job; its agent now keeps its news for the launcher to fetch.
And a moved bind is found only after the rank that it misled may have ended, so that fails a job whose node has ever had a rank.

## Three killers stay

| without | what is lost |
|---|---|
| the kernel's tether | Slurm kills all of a step's processes at once, and nothing else is left to act. |
| the lifeline | With the supervisor killed or hung, children outside a rank's group go on, and a hung front is never ended. |
| the supervisor's own search | With the lifeline hung, those children are let go when it is killed. It also covers `treecache node` being ended. |

The backstop would make each of those loud, but other code would still run. What did merge is the rule: all three, and the front, now ask the same `Software` what a process needs.

## A front that hangs under a long call

A read that had waited 20 s ended at 36, since a hung front was known only by 18 s of silence.

| way | verdict |
|---|---|
| a shorter silence | A pause that costs only time today would cost the mount. |
| a timer that kills the front, or the kernel's FUSE request timeout | Either fires on a machine that was only paused, and the kernel's looks only every 15 s. |
| **a timerfd, set to the earliest deadline of any call that has waited 5 s, which the supervisor and lifeline watch (kept)** | Nothing wakes unless a call is overdue, and the watcher can see that the front is not just waiting for a core. |

The call now ends at 27.0 s, also with the lifeline hung, and at 27.7 with the supervisor hung. If none of a node's processes can run, nobody answers; the only remedies are those of the second row.

## A cache process that cannot end

A killed process keeps its sockets while one thread waits for a stalled disk. The old test missed that, since nothing was being written. With a write under way, a read after the kill ends:

| | |
|---|---|
| if the front stays on its link | with `EIO` |
| if it leaves a silent link once another process answers | after about 20 s, when the supervisor takes the old one for hung |
| if the supervisor also sees that it is dying | within about 5 s |

## The history of calls

Every symlink went into the history, which every later one scanned. They are now kept by thread, and only after a slow request. Twenty thousand cached symlinks took the front 3.6 CPU seconds,
and now 1.5, as files do. Most of that is its polling.

## The stable prefix

Another user can make it between two jobs, and a path that the first saved then leads to that user's files. A host where it is another's now fails the launch, even one that would have had a temporary prefix.
To go on without that host would not stop ranks that are not wrapped.
That lets any user of a node stop another's launches there until `--tmp-dir` is changed, which is loud, where the other way was silent.
