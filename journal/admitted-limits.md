# What became of each limit that the documents admitted?

X1 to X23 and D1 to D10 are those of [the promises](promises.md). A name in brackets is a file in [the list of bugs](bugs/README.md), which says whether it is still open.
"No attempt" means just that: nobody tried, and no proof is offered that it cannot be done.

## Silent

| | limit | outcome |
|---|---|---|
| X1 | stores to dirty pages | Tried ([mixed_versions](bugs/mixed_versions.md)). A second fetch that differs is an error ([second-fetch-differs](bugs/second-fetch-differs.md)). A writer on another machine leaves nothing on storage to see. |
| X2 | clocks, stamps, inode numbers, new mounts | New mounts and renumbered inodes are fixed ([leads-mount-made-mid-job](bugs/leads-mount-made-mid-job.md), [leads-renumbered-inodes](bugs/leads-renumbered-inodes.md)), and storage that is known to hide changes is refused. The rest cannot be: storage keeps no versions, so stamps are the only evidence, and to read all of it at the start is the load that the product exists to avoid. |
| X3 | a snapshot is as saved | A centre's is now checked file by file ([site_snapshot_stale](bugs/site_snapshot_stale.md)). For `--snapshot`, "as saved" is what the user asks for: it is the job's snapshot. |
| X4 | lying nodes; unpacking; attributes; locks | Unpacking is gone, and modes are true ([truth-acl-widens-mode](bugs/truth-acl-widens-mode.md)). A node has the job's key and the user's rights, so a digest keyed by it would stop nothing. Extended attributes and locks across nodes would be new features: no attempt. |
| X13 | `EIO` taken for "not there" | Detected: any error that a rank gets fails the job ([errors-fail-the-job](errors-fail-the-job.md)). It cannot be prevented, since such a search looks just like a look at data ([failed-searches](failed-searches.md)). |
| X14 | children outlive a dead node | Fixed by the watcher ([worker_outlives_node](bugs/worker_outlives_node.md)). |
| X15 | a failed automount | Now `EIO` ([leads-failed-automount-lasts](bugs/leads-failed-automount-lasts.md)), but for the few names that programs seek in every directory. An automounter gives one answer for both, and `EIO` for those would fail every Python job below it. |
| X18 | faults above a tree in place | Tried ([inplace_outage_other_code](bugs/inplace_outage_other_code.md), [inplace_swap_race](bugs/inplace_swap_race.md)), lastly with a seccomp listener. The [relay](relay.md) mended it, and was deleted for [carrying output](output-through-the-relay.md). |
| X20 | saved paths, `module unload` | Variables are no longer rewritten without a flag ([only-the-program](only-the-program.md)). For the rest see [saved-path](bugs/saved-path.md) and [two-copies](bugs/two-copies.md). |
| X21 | groups in a user namespace | [userns](bugs/userns.md). |

## Fetches

| | limit | outcome |
|---|---|---|
| X5 | what counts | A file that is larger than one request must be counted by its bytes. `stat` is how an answer is proved. To count hard links together would rest on inode numbers, which [can repeat](bugs/reports-same-inode-number.md). The launcher's lookups are now bounded too ([launch-lost-replies](bugs/launch-lost-replies.md)). |
| X6 | a removed path, and roots lost in turn | No order of lookup and record avoids it ([removed-paths](removed-paths.md)). |
| X7 | a ledger that begins twice | Narrowed twice ([ledger-one-quorum](ledger-one-quorum.md)). If every machine is wiped and no shared place can be written, nothing is left to tell a second start from a first. |
| X9 | input that outgrows the caches | Scattered reads are fixed ([scattered_oversized](bugs/scattered_oversized.md)). A fourth pass would break promise 2 ([epochs-over-large-input-fail](bugs/epochs-over-large-input-fail.md)). |
| X17 | each node asks about the directories above a tree in place | As X18. Naming the mount point avoids it. |
| X19 | what is left on storage | It has not opted in. Caching it unasked [froze users' source](bugs/own-module-output-frozen.md). |

## Errors and time

| | limit | outcome |
|---|---|---|
| X8 | `EIO` on healthy nodes | While storage is away or overloaded, promise 3 demands an error. Without a majority, or with no fetch left, promise 2 does. Section 10 of the list has the cases in which neither did. A root that is lost in a long listing: no further attempt since [large-listings](large-listings.md). |
| X10 | 30 s for each 8 MiB; the hold | To end a longer read that is still moving would give a short count ([call-deadline](call-deadline.md)). No read waits during the hold, which ends if nothing comes for five minutes. |
| X11 | hung fronts | Fixed ([late_hung_front](bugs/late_hung_front.md), [frozen_node](bugs/frozen_node.md)), but see [frozen_node_v1](bugs/frozen_node_v1.md). |
| X12 | a kill in place of an error | Searches for code swallow every errno, so promise 4 allows nothing else. Readers of data are no longer killed ([innocent_killed](bugs/innocent_killed.md)). |
| X16 | `ESTALE` for a miss in a changed directory | Nothing on storage says whether the name was there ([uncached-python-beside-job-kills-ranks](bugs/uncached-python-beside-job-kills-ranks.md)). |
| X22 | RPATHs; `--path`; heterogeneous jobs | A binary that names its own path has not opted in, and only a namespace can redirect it. Heterogeneous jobs would be a new feature: no attempt. |
| X23 | the full launch takes minutes | That is speed: no attempt. |

## Contradictions

D1 to D3 and D5 to D10 were settled by the fixes above or by rewriting: the README points to the exact terms, and lists stores through `mmap` as a known issue.
D4 stays as a difference, which [the manual](../docs/fault-testing.md) now states: `tcfault` excuses errors during any failure of storage, which is more than the promises do.
Its excuses were not removed. The independent checker has rules of its own.

## Suspicions that were tried, and did not show

Each was tried at 95a846d on real processes, on Linux 7.3, unless it says otherwise.

| suspicion | what was done | result |
|---|---|---|
| `getcwd` gives `ENOENT` after a partition | A node of five read more than its cache holds, and was cut off. A rank called `mkdir` on its working directory, and in a second run on the parent. | `mkdir` gave `EIO` after 25 s, which fails the job, and `getcwd` was right afterwards. Older kernels may drop a name whose lookup fails, and were not tried. |
| a node that cannot dial stalls the root | The dials of node 0, 1 or 4 of seven were dropped, under load, once each. | No error or second fetch in 202,000 calls. The slowest took 16.5 s, so the stall is still there. |
| an append to the ledger spins | The fuzz test `FuzzReceive`, for 187,000 inputs | Nothing. `log.has` still accepts a mark within an entry, which only a holder of the job's key could send. |
| `removeOld` deletes a sibling's ledger | Read only. | It can, if that node is down just then. The node then counts as rebooted, which costs its vote and no answer. |

Three failures had once been answered by changing a test. Each is back, still shows, and is open: [threads-share-mmap-lock](bugs/threads-share-mmap-lock.md), [shell-ranks-starve-root](bugs/shell-ranks-starve-root.md) and [killed-cache-loses-bind](bugs/killed-cache-loses-bind.md).

Not tried: the ledger's memory has no checksums; `watchStorage` waits on one mount at a time; after a change of root most nodes dial the old one.
