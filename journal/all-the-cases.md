# Which of the testers' cases are right?

Testers (models) have left 400 cases, each a script that once showed a bug. They are kept outside the repository, and were run unchanged. Two are in two groups, which makes 402 runs.
**At a7cbcbe9, 343 are right.** One of the other 59 was a regression, which killed ranks and is now fixed. No case shows again a wrong answer that had been fixed.
At b1d38d2c, which has the fix, that case and 330 of the 343 ran again, four at a time, and all were right. The 13 largest and slowest were left out.

**At b12f33cd all ran again, and 345 of the 402 are right.** The counts by group are those below, but for `starting` (15 of 16), `new` (5 of 7), `weak-proof` (9 of 16) and `limits` (4 of 15).
The regression and `stress-idle-guard-wakes` are mended. The other two that differ are races: `brief-outage-becomes-missing` did not show, and `uncached-python-beside-job-kills-ranks` did.

| class | why a case is not right | cases |
|---|---|---|
| refused | The launch is now refused on purpose. | 17 |
| known | It shows an open bug or a limit. | 36 |
| outdated | The script no longer fits the product or the test centre. | 5 |
| regression | Its row said "fixed". | 1 |

## Method

Each ran once, six at a time, on a machine of 32 cores whose load was 19 to 360 from other work. That took 28 minutes. Slurm was 24.11, and the `centre` group had a site installation.
Three cases shared each limit of 2,500 processes and threads. The four largest ran one at a time beside them, with 14,000.

Eight cases were run again, and their last verdict counts:

- Five had been refused new processes. With the higher limit four were right, and `front-locks-not-shared-on-node` was refused.
  `stress-many-jobs-starve-bystander` had by then been starved twice, and passed narrowly: 459 ms, where it allows 474.
- Two lost their `/etc/passwd` when a package's install replaced it. For that reason `userns-copy-leaks` had passed, and is wrong.
- One began before its Python had h5py.

"Right" is the script's own verdict, and most scripts accept a refusal. At least eight of the right ones show a refusal in their output; others may hide one.
`leftover-loses-cache` can fail only on Slurm 26.11, and `reports-health-check-finds-rogue-listener` only looks for a word in the manual.
The case of a [server that keeps attributes](bugs/server-keeps-attributes-mixes.md) is right since its storage is refused, and `saved-path` has [a harder form](bugs/saved-path.md). Both stay limits.

| group | right | of | | group | right | of | | group | right | of |
|---|---|---|---|---|---|---|---|---|---|---|
| new-wrong | 3 | 4 | | stale-names | 5 | 6 | | security | 14 | 16 |
| scale | 4 | 5 | | weak-proof | 8 | 16 | | saved-work | 16 | 16 |
| waste | 2 | 3 | | denials | 5 | 5 | | proof | 18 | 18 |
| daily | 1 | 3 | | at-scale | 6 | 7 | | identity | 13 | 13 |
| cancel | 5 | 5 | | input | 14 | 15 | | invented-files | 7 | 7 |
| harmless-site | 7 | 9 | | bad-root | 6 | 8 | | absent-cache | 10 | 10 |
| strangers | 11 | 12 | | deadline | 8 | 10 | | launcher | 11 | 13 |
| kept | 9 | 10 | | starting | 14 | 16 | | guessing | 20 | 22 |
| verdict | 16 | 18 | | tools | 12 | 12 | | no-fault | 22 | 23 |
| one-view | 11 | 14 | | schedulers | 6 | 7 | | faults | 26 | 26 |
| site-view | 7 | 8 | | centre | 4 | 4 | | small-promises | 6 | 7 |
| past-the-cache | 7 | 12 | | new | 4 | 7 | | limits | 5 | 15 |

## The regression

[`user-sweep-log-directory-kills-ranks`](bugs/user-sweep-log-directory-kills-ranks.md): in a job array with `--software .`, 19 to 25 of 40 tasks ran, and 57faf446 ran all. With the fix, all ran three times.

## Refused

The changelog has a step for each of these refusals that is new. "With it" means that a copy of the script which follows the refusal's advice was right, in one run. For the others, the named test asserts the fix or the refusal.

| case | what is refused | what covers it |
|---|---|---|
| `truth-rebuilt-tree-kills-next-job`, `start-one-host-skips-snapshot`, `neighbours-advice-runs-name`, `list-order`, `stress-long-path-e2big`, `user-editable-package-loses-git` | software or a snapshot that the prefix alone cannot serve, without `--in-place` | right with it |
| `flat-rpath` | the same | right for a user with one group |
| `review-log-level-not-passed` | a directory in place, for a script | right without its snapshot |
| `start-swept-launcher-gives-second-view` | the same | `TestAStepStartsNoSecondCacheInPlaceOfOneThatWasNotStopped` |
| `front-locks-not-shared-on-node` | the same, and an exclusive lock | `TestFilesBehaveAsOnPlainDisk` |
| `site-cover-hides-epilog-drains-node` | a cover of Slurm's files, and then a directory in place for a script | `TestNoCoverHidesWhatSlurmNeeds` |
| `lost-host-step-runs-strangers-program` | a script on a machine outside the job | `TestAFarmsLaterTaskRunsNoOtherUsersProgramOnARebootedHost` |
| `user-private-tmp-plain-srun-finds-no-input` | `start`, where each step has its own mounts | `TestWhereStepsHaveTheirOwnMountsAScriptIsRefusedAndOneProcessIsNot` |
| `neighbours-tmp-dir-of-another-user` | that `--tmp-dir`, and a failed `start` now ends its script | `TestATmpDirThatAnotherUserCouldSwapIsRefusedOnAnyHost` |
| `auto-hetjob-killed-with-no-reason` | the automatic cache of a heterogeneous job, at its first use | `TestAHeterogeneousJobIsRefusedTheAutomaticCache` |
| `site-cache-lacks-jobs-groups` | the automatic cache on a node that lacks a group, at its first use | `TestNoCacheStartsOnANodeThatLacksAGroupOfTheJobs` |
| `user-added-overlap-loses-gpus` | a step with `--gpus` and no `--ntasks` | right with it; `TestOnlyALineThatSlurmWouldHoldGainsACount` |

## Known

[The list of bugs](bugs/README.md) has a row for each, and [the known issues](../docs/known-issues.md) a remedy.

| row | cases |
|---|---|
| limit | `brief-outage-becomes-missing`, `closed-directory-change-unseen`, `unseen-writeback-fuse-mixes`, `hidden-name-is-missing`, `directory-shows-later-attributes`, `failed-automount-reads-as-missing`, `piece-differs-from-chunk`, `mixed_versions mmap`, `short_read rewrite` |
| limit | `salloc-exits-0-after-cache-ends-job`, `cp-destroys-current-version`, `ssh-ranks-read-live-in-place`, `view-write-gets-through`, `inplace_swap_race below`, `inplace_outage_other_code below`, `two-copies`, `epochs-over-large-input-fail`, `userns`, and `userns-copy-leaks`, which has the same row |
| open | `directories-never-freed`, `input-slow-link-in-last-pass-stalls-job`, `remounted-root-calls-stay-stuck`, `all-processes-frozen-hangs`, `large-read-gets-30s-per-8mib`, `first-use-in-unshare-ends-job`, `stress-shrunk-job-loses-cache` |
| open | `stress-idle-guard-wakes`, `leads-passing-denial-on-nfs`, `review-launch-changes-directory`, `pytest-neighbour`, `mpiio`, `new-conda-env-kills-running-job` |
| none until this run | [`reports-julia-session-kills-job`](bugs/reports-julia-session-kills-job.md), [`reports-scattered-reads-multiply`](bugs/reports-scattered-reads-multiply.md), [`reports-prefix-misses-saved-index`](bugs/reports-prefix-misses-saved-index.md) |
| fixed, but for nodes that share no home | [`wiped-nodes-forget-ledger`](bugs/wiped-nodes-forget-ledger.md), whose user has none. It fails at 57faf446 too, and is right with a home. |

## Outdated

| case | why | what covers it |
|---|---|---|
| `auto-cut-off-node-keeps-old-view` | `run` now fails, and the script waits for ever. | Right if the job goes on after that. `TestAHostThatIsSilentAsALaunchEndsKeepsTheViewOnAllHosts` |
| `truth-rollback-spoils-save` | All 80 saves fail, as they should, and it needs one. | Right with one more save after the swaps. `TestNothingIsTakenFromBelowADirectoryThatWasMovedAndPutBack` tests the reads of storage, and makes no save. |
| `clients-signal-delivered-twice` | Under cgroups it gives no result even without the cache. | Right with `CENTRE=linuxproc`. `TestTheCommandGetsEachSignalOnce` |
| `scale-root-dials-most-nodes` | It is compiled into a package that has moved. | `TestTheRootOfAShardedJobHasFewConnections`: 61 peers among 2,400 nodes |
| `advised-line-breaks-output` | A launch now advises flags, and not a line. | `TestWhatALaunchSaysIsTrueAndItsAdviceWorks`. With those flags a write beside `__file__` still fails. The launch says so beforehand, in place of naming `--exclude`. |

Two more scripts are in no group, and were not run. `history-check.py` is a checker of records that is out of date too.
The fix of [`check4-prune-follows-unrelated-link`](bugs/check4-prune-follows-unrelated-link.md) was undone on purpose, and its script is gone. Its row still said "fixed", and now says "refused", as does that of `user-added-overlap-loses-gpus`.

## The earlier run, of 202 cases

At 3aa1cbc2, 185 were right, and two more with a site installation. At adc8a08, 183 were.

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

### The 17 that were wrong

All were in [the known issues](../docs/known-issues.md).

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

### The cases of recovery, five times running

These ran at b2097102, some twenty at a time. 3aa1cbc2 differs from it by one fix of eviction. The scripts of the second row are from before f0669990, which removed them.

| cases | right, of 5 |
|---|---|
| `stress-slow-root-keeps-lead`, `stress-tiny-files-eio`, `stress-idle-guard-wakes`, `worker_outlives_node`, `frozen_node`, `no_descriptor_no_kill` | 5 each |
| `core4-second-bad-client-keeps-lead`, `core4-last-fetch-pins-hung-root`, `trial4-second-trial-outlasts-call`, `trial4-burst-loses-last-fetch`, `final4-clean-restart-beside-frozen-node`, `check4-prune-follows-unrelated-link` | 5 each |
| `leads-passing-denial-on-nfs` | 0; one run timed out |
| `stress-shrunk-job-loses-cache` | 0 |

A root that is short of CPU costs the launch 1 to 3 s. **One whose link crawls still [costs more than the 5 s](bad-root.md#an-earlier-hedge) that are the aim.**

### What misled

- A first run, at fc9bc01e, had only 177 right. The machine had run out of process IDs while the case of 400 nodes ran beside other work.
  With that case alone, the other failures run again and the right Slurm for the plugin, it had 186.
- The NFS cases emulate their machine. On 8 busy cores one timed out in its own set-up, with either build.
- `uncached-python-beside-job-kills-ranks` looked like a regression after a few runs of each build. Eight more of each showed no difference.
