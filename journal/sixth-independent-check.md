# The sixth independent check

A centre's installation was new. The root's admission, the front's warming, the proof of memories and read-ahead had been rewritten. A tester who wrote none of it checked the promises, from 3d0942d to d28a1fb.

No recorded call under faults gave a wrong byte or a false `ENOENT`, and nothing was fetched more than three times. Ordinary use found more than faults did, and some of that is still open.

## What is promised

- [The five promises](../docs/promises.md) hold, a fault elsewhere gives a healthy node no error, and a job that was given an error does not exit 0.
- In a job with whole nodes, `/treecache` is one snapshot for every process. Elsewhere it is storage, read-only, and it opens nothing that the real path closes.
- A host with no cache never answers "not found". The job is ended within the deadline, and its output says why.
- Each `run` or `start` has its own snapshot, and so does a requeued job.
- No user gets another's files, key or mount. A job leaves nothing behind, and no user's mistake drains a node.

## Method

**Faults at a centre.** Jobs of four nodes ran on the test centre with Slurm 24.11. They used the prefix alone, the prefix with `TREECACHE_PATH`, `run`, `run --in-place`, or `start`.
Each rank recorded the path, range, result, digest and times of every call. It swallowed all errors and exited 0.
A program worked out the right answers from the seed, and checked storage's counts, the job's state and what was left. It caught all five violations that were planted in a record.

The cache process, front, supervisor, listener, holder and starter were killed or stopped, on the root's node and on others, during reads and during the start. Some were hung by `ptrace`, since a `SIGSTOP` is undone.
Nodes were frozen and cut off. Jobs were suspended, cancelled and requeued. Storage stalled, failed and changed.

**Two users.** Each had open, closed and group files. A probe made 672 calls by both the real path and the prefix, and compared the answers.
It ran 45 times a round: in jobs side by side and in turn, by `ssh`, on shared nodes and on the login node. Of five rounds, one had Slurm 22.05 and one had `job_container/tmpfs`.
No answer differed, nothing was left, and no node was drained.

**`tcfault`** ran with new seeds from 610100 to 611083, on live storage, memories and saved snapshots.

| check | faults | calls | slowest call | most fetches | result |
|---|---|---|---|---|---|
| 397 centre jobs, before d28a1fb | 943 | 995,849 | 35 s | 2 | 18 jobs showed finds 4, 6 or 8 |
| 125 centre jobs, d28a1fb | 246 | 314,371 | 29.4 s | 2 | one job showed find 4 |
| `tcfault`, before d28a1fb | 698 | 2,096,626 | 25.9 s | 3 | no violation |
| `tcfault`, d28a1fb | 356 | 876,990 | 26.0 s | 3 | no violation |

All of it ran on one busy machine. The test centre has no cgroups or systemd. No centre job had more than four nodes, none had a node rebooted, and ACLs were not tried there.

**Repeated at 1e2186c** with seed 612200: 125 centre jobs (246 faults, 334,130 calls) and `tcfault` (266 faults, 702,422 calls) gave no wrong answer, no call over 29.2 s and at most three fetches. Finds 2, 3, 4 (`run`), 5 and 7 showed again.
**One failure is new, loud and open.** Before any fault of its own, one `run --in-place` went on without its first node ("no answer yet"), whose rank gave up after 25 s and failed the launch.
The cause is unknown. The machine's load was over 100, and the previous job's front on that node had been paused.

## Finds

| | what happened | at d28a1fb |
|---|---|---|
| 1 | A program got `ESTALE` from the job's own cache and went on. `srun`, `salloc` and `sbatch --wait` returned 0 in 14 of 16 tries, since the error came before Slurm's signal. | Mended: 0 of 16. |
| 2 | After `sg`, or by `ssh` into a job that was submitted under another group, all of the prefix gives `EACCES`. Programs take that for missing files, and the job exits 0. | **Open, and silent.** |
| 3 | Each component of a heterogeneous job has its own snapshot. One step printed two versions of a file, and exited 0. | **Open, and silent.** |
| 4 | A listener that was killed during a start ended the job. The job's own cache failed on the directory of its first try. | Mended for that cache. `run` still fails, loudly. |
| 5 | Before first use, `realpath -e /treecache/nope` succeeds. | Open. |
| 6 | On a node that was cut off from Slurm too, a call lasted 51 s. The front was killed along with the caller, so nobody answered its request. | Mended: 29.0 to 29.4 s, which leaves little room. |
| 7 | A suspended job's mounts stay in the way. Another user's job there gets `EACCES` for the prefix, or for the real path of a cover, and can exit 0. | A partition with `PreemptMode=SUSPEND` now gets no holder, which this check did not try. **Open for `scontrol suspend`.** |
| 8 | With `job_container/tmpfs`, a job whose holder was killed left two processes running. Four other jobs left a directory in `/tmp` after a kill. | The processes are mended. The last run left no directory, but that was always rare. |
| 9 | A node that was cut off missed its epilog. Just after its return, another user's shared job got `EACCES` on the prefix, once in 11 tries. | Open. |

These are loud: a job is ended if its first use is inside `unshare -Urm`, or if it is shrunk to half of its nodes. At a centre, a write that the file's mode forbids gives `EACCES`, and not `EROFS`.

The check of recorded calls missed find 1, because it went by Slurm's state, which was `CANCELLED`. Only the status that the submitter gets showed it.

## Are the changed tests as strict?

| change | verdict |
|---|---|
| Tests of a hung front find its processes earlier (7ad12cd). | As strict, with the same limits. |
| `TestTheHoldFetchesAsFast...` counts only confirmed chunks. | As strict. The new code passed the old measure too. |
| The root's admission (51683e2, 07c16a7). | Each test has a successor, and some figures changed with the design. **One case is lost:** recovery from a freakishly quick first stat while a rank keeps asking. |
| Three new centre tests forbid only `treecache` and `error` on standard error. | They weaken nothing. A line such as "Permission denied" would pass, but they check all of standard output. |
| `TestSharedSavesOnRealNFS` touches a file before it saves again. | As strict. It does not cover a save that keeps the present version. |
| A job that the cache ends may be `FAILED` or `CANCELLED`. | Stricter, since its script must now print nothing after the call. |
| Read-ahead's tests have moved. | They keep their figures. Of two that went, one is covered by another, and one no longer applies. |
| `TestACrowdOfScatteredReads...` now preloads its input (d28a1fb). | **Weaker.** Its cold form fails, with 6,328 MiB moved against a limit of 4,840. [That gain was given up](slices.md#a-keeper-cuts-only-what-it-has) to end errors, and a new cold test checks for those. |
| `TestSoftwareIsSweptInAnyOrder...` allows 9 fetches for each use, and not 5. | **Looser**, as the sweep now goes further. |

The rest are renames and additions, or followed the design that they tested. `testbed/check` is unchanged, and `tcfault`'s seeds draw the same faults.
