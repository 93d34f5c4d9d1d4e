# How does a new front take a dead one's mount over?

## The problem

A front that died or hung [took its node's ranks with it](dead-fronts.md), and one lost rank ends an MPI job of 9,600 nodes. The cache process could already be replaced.
The front could not, since only it knew the kernel's node IDs and the requests that it had read. [The image's design](image.md#node-ids-and-a-new-front) named what must outlive it.

## Decisions

| question | kept | not kept |
|---|---|---|
| who holds the connections? | the queue of one socket, the **anchor**, which the supervisor shares with every watcher. Any of them can empty it, though the others are frozen | a descriptor in each process: a frozen supervisor would keep calls waiting for good |
| who takes ranks on, and holds their tethers? | the supervisor, whose death already ends the node | the lifeline, whose own death would then kill the ranks; the front, depositing each with the supervisor, which loses what it has taken and not yet passed on |
| how are unanswered requests found? | the reader's inbox is shared memory, and a request moves to a cell there in place of the copy that it got before. A miss costs one more store | `FUSE_NOTIFY_RESEND`, which needs Linux 6.9 and tells no time of arrival |
| how are inodes saved? | a cell each, mostly of 128 bytes, freed when the kernel forgets it. Its node is found again on first use | a log, which grows with each epoch; finding all nodes at the start, which would fetch whatever had been evicted |
| which request crashed the front? | a new front tries inherited requests one at a time, each until it ends or waits. The one being tried at a death gets a strike, and three give `EIO` | a strike for every request in flight, by which three kills would fail a call that only waits for storage |
| how is a hang seen? | a probe on the front's socket, answered once each reader has nothing to do or moves on. 12 s in place of 18, since a centre's holder ends the job at 20 | `statfs`, as before. If the front died with that call, the supervisor could not be killed, since it now holds the connection |

The right column was only reasoned about. A mount is still given up after 20 s with no front, or once three new fronts have said why they cannot serve. What follows is as before.

## What a kill costs

One node of 4 cores with 4 ranks, as an ordinary user, by `tcbench local --compute --seed 61`. The stack has 20,000 files and 1 GB. The front is killed 2 s after its start.
Runs with and without alternate. The machine's other cores were busy, so only neighbouring runs compare.

| launch | no front for, ms | seconds with no kill | with one |
|---|---|---|---|
| snapshot, later launch | 101 to 132 | 6.43, 4.44, 6.98, 7.72, 8.78, 8.92, 8.56 | 6.60, 7.61, 7.33, 8.19, 9.26, 8.62, 9.01 |
| second live launch | 57 to 85 | 12.57, 12.67, 12.96 | 12.49, 12.99, 13.43 |
| 4 GB of input | 172 to 206 | 4.93, 5.39, 4.26, 5.30 | 5.91, 4.59, 5.22, 5.40 |

Of 14 pairs, 13 differ by under a second, and one by 3.2 s. To take over a million inodes takes 0.73 s (`BenchmarkTakingOverAMillionInodes`), so beyond that a kill costs over a second.
A read under a frozen front had its data in 11.8 s. One that had already waited 20 s for stalled storage got `EIO` at 27.6 s.

## What it costs with no kill

| seconds, in turn | before | after |
|---|---|---|
| snapshot, later launch | 5.13, 5.18, 5.28 | 5.14, 5.02, 5.27 |
| snapshot, first launch | 8.03, 9.06, 9.99 | 7.57, 10.22, 9.20 |
| 4 GB of input | 6.96, 6.80, 5.75 | 6.50, 6.37, 5.56 |
| random reads | 6.12, 6.02, 6.24 | 6.19, 5.96, 6.03 |
| `local --nodes 16 -- true`, median of 9 | 0.654 | 0.637 |
| `local --ranks 64 -- true`, median of 9 | 0.617 | 0.661 |

A rank now takes three of the supervisor's open files, where it took two of the front's. So `ulimit -Hn` 1024 allows 309 ranks, and not 448.

## Checks

| run | result |
|---|---|
| `go test ./e2e -run RealImportsOutlive -front-kills 1000`: four ranks on two nodes import numpy, h5py, sympy and networkx, launch after launch | 1,001 kills, no error |
| six ranks miss and read, and compare with storage, while a front is killed every 0 to 40 ms, so often as it starts | 1,284 kills, 265,000 calls, no error |
| `tcfault scenarios kill-fronts saved-fronts hang-front` | 35 faults, 739,000 calls, no error |
| `tcfault run --seed 71 --nodes 8`, with 26 kills among outages, changes and lost cache processes | no broken promise |
| `worker_outlives_node`, `frozen_node`, `no_descriptor_no_kill`, `late_hung_front` | right five times each |

## What I got wrong

- **I expected to delete up to 1,240 lines.** Most of those serve the loss of a whole node, and not a front's. The lifeline's own logic, each watcher's copies of the connections and the hunt for frozen watchers went.
  The tether, the watcher and the search for ranks each have a test in which nothing else stops wrong code. The product grew by 1,200 lines.
- **Watchers poked a silent front with SIGURG.** A signal wakes a frozen thread for a moment, which counts as processor time, so `frozen_node` took 35 s. The front now wakes itself if no probe has come for 10 s.
- **To kill a hung front used to fire the tethers.** With those in a hung supervisor, a rank that had lost its environment went on. The watcher now kills that supervisor too, if any rank is tethered.
- **I waited for the old front to end.** `strace` holds a killed process at its exit, and the holder cancelled the job meanwhile. A killed front whose threads are all held now counts as ended.

## What is left

- A kill can still [fail a request that is being copied](#a-kill-during-a-copy), by a rare coincidence.
- A new front needs the top directory and each snapshot's manifest. If its node has evicted those and is cut off, the mount is lost after 20 s.
- A request that hangs every front, and does not crash it, costs the mount. It has no test.
- If the front is dead while the supervisor, the lifeline and every watcher hang, nobody answers. The tether used to kill those ranks.
- A call's start is kept only while one of its requests waits. A kill between two of them, on overloaded storage, can take it past its deadline. So can a third front that hangs.
- A launch whose first node loses its front saves no trace. Counters survive, but not the list of failed paths in `status`.

## Two tests that struck in the wrong way

Ranks now die with the supervisor, and its front can outlive that by a moment. Once in CI, workers so got the right program where a test expected none. That test now kills the front first.

Tests lost a mount for good by truncating the front's state, and then killing it. But the front reads requests into that memory. Once in CI, a rank went on to other code, and the log shows that the front's read had failed before the kill.
Linux fails a request that it cannot copy, which would explain both. Tests now set the state's own mark of being incomplete. The file is sealed against shrinking, and a test fails if it finds no state to mark.

## A kill during a copy

Linux's source confirms that. `fuse_dev_do_read` and `fuse_dev_do_write` take a request off its list, copy a page at a time, and end it with `EIO` if a page cannot be had. `__get_user_pages` takes no fault once `SIGKILL` is pending.
So any page will do that is not mapped just then: swapped out, marked by NUMA balancing, or being migrated. The OOM reaper spares shared mappings, and so the inbox, but not replies. Nobody hears of that error, and a search goes on to other code.

A small server in C had its inbox unmapped, and was killed just before a lookup. It ran on one core with its caller, on Linux 7.3.

| how it reads | `EIO` in 100 kills | µs a miss, three runs | |
|---|---|---|---|
| `read` | 100 | 6.0, 5.7, 6.8 | as before |
| `read` into a locked page | 0 | the same calls | **kept**, with `mbind` against NUMA balancing; it locks 8 KiB a mount |
| `poll`, touch the page, `read` | 0 | 6.6, 6.4, 8.0 | **kept** for when either call is refused, as under `ulimit -l 0` |
| `splice` to a pipe that outlives it | 0 | 7.0, 8.1, 7.8 | the only one with no gap, but a fifth slower for every miss |

The kernel holds a reply's first page before it looks for the request. So a reply within one page is safe, and a longer one goes through a pipe. Read-ahead does not, since the kernel asks again for a page that fails.
A direct read of 4 KiB, which now takes the pipe, cost 16 to 23 µs before and 19 to 23 after, in four pairs of runs.
`TestAMountProcessThatIsKilledWithItsInboxSwappedOutFailsNoCall` fails five times in five without either kept row. No test kills a front in mid-reply.

These are left, each only with a kill in the same microseconds:

- The kernel is migrating the inbox's page, which a lock does not prevent.
- A reply has lost a page, and cannot take a pipe: it answers a direct read of 64 KiB or more, or the front has no descriptor left.

The next front cannot tell, since a failed request and an answered one have both left the kernel's lists. To fail the job after every kill would undo the restart.
