# Which of the testers' cases are right?

Testers (models) have left 202 cases, each a script that once showed a bug. They are kept outside the repository, and were run unchanged.
**At 3aa1cbc2, 185 are right**, and two more with a site installation. At adc8a08, 183 were.

## Method

Each ran once, six at a time, on 16 cores of a machine that had other work. Slurm was 24.11, except for `step-mounts-vanish`, which builds its plugin for Debian's 22.05.
That one and the case of 400 nodes were started apart from the rest. A run at b2097102, just before, had the same 17 wrong.

| group | right | of | | group | right | of |
|---|---|---|---|---|---|---|
| schedulers | 7 | 7 | | absent-cache | 10 | 10 |
| centre | 2 | 4 | | launcher | 13 | 13 |
| new | 5 | 7 | | guessing | 22 | 22 |
| security | 16 | 16 | | no-fault | 21 | 23 |
| saved-work | 16 | 16 | | faults | 26 | 26 |
| proof | 18 | 18 | | small-promises | 7 | 7 |
| identity | 13 | 13 | | limits | 4 | 15 |
| invented-files | 7 | 7 | | | | |

Two cases are in both `schedulers` and `centre`. The `centre` group is meant for a site installation, and with one all four are right.
`saved-path` is right, but [a harder form of it](bugs/saved-path.md) is still open. So is one of [`stress-thread-limit-crash`](bugs/others-use-up-threads.md).

## The 17 that are wrong

All are in [the known issues](../docs/known-issues.md).

| case | cause |
|---|---|
| `submitted-script-names-prefix` | With no site installation the prefix ends with its job, so a script that names it cannot start later. |
| `step-zero-misses-signal` | With no site installation the cache takes the job's first step numbers. |
| [`leads-passing-denial-on-nfs`](bugs/leads-passing-denial-on-nfs.md) | The kernel of each node that asked keeps the denial, and the job has only two. |
| [`stress-shrunk-job-loses-cache`](leaving-the-vote.md) | The nodes that are left are no majority. The ledger's search ruled the remedy out. |
| [`review-launch-changes-directory`](bugs/review-launch-changes-directory.md) | Reading storage's clock changes a directory that another job has yet to list. |
| [`history-forgotten-inodes-refetch`](bugs/piece-fetched-before-its-chunk.md) | Now and then 64 KiB of 144 MiB is fetched twice. No read fails. |
| [`pytest-neighbour`](bugs/pytest-neighbour.md) | A miss cannot be proved in a directory that the job has just changed. Rule 6 forbids the exit 0 that the case wants. |
| [`uncached-python-beside-job-kills-ranks`](bugs/uncached-python-beside-job-kills-ranks.md) | The root's listing of 300 packages races an outside `__pycache__`. Side by side on busy cores, fc9bc01e and b2097102 each won 1 run of 8. |
| [`new-conda-env-kills-running-job`](bugs/new-conda-env-kills-running-job.md) | A new hard link cannot be told from a write. |
| [`mixed_versions mmap`](bugs/mixed_versions.md) | A store to a page that is already dirty moves no stamp. |
| [`inplace_outage_other_code below`](bugs/inplace_outage_other_code.md) | A walk that fails above the bind mount never reaches the cache. The job does fail. |
| [`inplace_swap_race below`](bugs/inplace_swap_race.md) | The rank's own walk drops the bind mount before anything can see that. The job does fail. |
| [`short_read rewrite`](bugs/short_read.md) | Linux returns what it has copied, and drops the error. The job does fail. |
| [`two-copies`](bugs/two-copies.md) | A library has another device number under the prefix. |
| [`userns`](bugs/userns.md) | Without privileges, a user namespace maps one group. |
| [`epochs-over-large-input-fail`](bugs/epochs-over-large-input-fail.md) | Promise 2 allows no fourth fetch. |
| [`mpiio`](bugs/mpiio.md) | Promise 5 allows no side file beside the input. |

## The cases of recovery, five times running

These ran at b2097102, some twenty at a time. 3aa1cbc2 differs from it by one fix of eviction. The scripts of the second row are from before f0669990, which removed them.

| cases | right, of 5 |
|---|---|
| `stress-slow-root-keeps-lead`, `stress-tiny-files-eio`, `stress-idle-guard-wakes`, `worker_outlives_node`, `frozen_node`, `no_descriptor_no_kill` | 5 each |
| `core4-second-bad-client-keeps-lead`, `core4-last-fetch-pins-hung-root`, `trial4-second-trial-outlasts-call`, `trial4-burst-loses-last-fetch`, `final4-clean-restart-beside-frozen-node`, `check4-prune-follows-unrelated-link` | 5 each |
| `leads-passing-denial-on-nfs` | 0; one run timed out |
| `stress-shrunk-job-loses-cache` | 0 |

A root that is short of CPU costs the launch 1 to 3 s. **One whose link crawls still [costs more than the 5 s](bad-root.md#an-earlier-hedge) that are the aim.**

## What misled

- A first run, at fc9bc01e, had only 177 right. The machine had run out of process IDs while the case of 400 nodes ran beside other work.
  With that case alone, the other failures run again and the right Slurm for the plugin, it had 186.
- The NFS cases emulate their machine. On 8 busy cores one timed out in its own set-up, with either build.
- `uncached-python-beside-job-kills-ranks` looked like a regression after a few runs of each build. Eight more of each showed no difference.
