# Bugs

Each bug that has been worked on has a file here, named after its case: the script that first showed it. An open bug's script is in `testbed/known/testdata`, unless its row says otherwise, and `go run ./testbed/known` runs it.
[Some of them do not show at a centre's installation](../centre-runs.md#what-it-mends).
A row is `open`, `fixed`, `refused` (the launch stops before any rank runs) or a `limit` (no fix exists, or real attempts failed; it keeps its script).
An open bug with no file has had no attempt yet. The files of bugs that 4bc25d9 fixed were written afterwards, from their cases and that change.

## 1. Another user's program runs, or private data leaks

| | case | bug |
|---|---|---|
| fixed | [`neighbours-login-node-runs-strangers-program`](neighbours-login-node-runs-strangers-program.md) | On a login node, `run` ran another user's program |
| fixed | [`neighbours-shared-node-runs-strangers-program`](neighbours-shared-node-runs-strangers-program.md) | Ranks ran another user's program from a directory that their host had refused |
| fixed | [`neighbours-later-job-keeps-shim-path`](neighbours-later-job-keeps-shim-path.md) | A later job kept a removed directory first on its PATH |
| fixed | [`operator4-leftover-runs-strangers-program`](operator4-leftover-runs-strangers-program.md) | A process that outlived `run --software` ran another user's programs from the removed prefix |
| fixed | [`neighbours-save-trusts-strangers-versions`](neighbours-save-trusts-strangers-versions.md) | A private snapshot was saved into another user's directory, who swapped it |
| fixed | [`neighbours-tmp-dir-of-another-user`](neighbours-tmp-dir-of-another-user.md) | `--tmp-dir` could be a directory in which another user swaps the launch's program |
| fixed | [`neighbours-job-file-of-another-user`](neighbours-job-file-of-another-user.md) | `node` ran another user's job file, and read private files for that user |
| fixed | [`neighbours-exec-joins-strangers-node`](neighbours-exec-joins-strangers-node.md) | `exec` and `status` joined another user's node |
| fixed | [`neighbours-save-opens-through-link`](neighbours-save-opens-through-link.md) | A shared save opened the user's private directory through a colleague's link |
| fixed | [`neighbours-unpack-chmods-outside-tree`](neighbours-unpack-chmods-outside-tree.md) | Unpacking a colleague's snapshot changed the mode of the user's own files |
| fixed | [`operator-public-draft-leaks-private-files`](operator-public-draft-leaks-private-files.md) | A shared save copied private files into a draft that everyone could read |
| fixed | [`operator-public-save-opens-private-file`](operator-public-save-opens-private-file.md) | A shared save published a file that an ACL opened only to the saver |
| fixed | [`operator-public-save-opens-private-submount`](operator-public-save-opens-private-submount.md) | A shared save published a private NFS submount, with a made-up mode |
| fixed | [`truth-acl-widens-mode`](truth-acl-widens-mode.md) | Input that is shared by an ACL showed as world-readable, and so copies of it were |
| fixed | [`operator-input-is-remembered`](operator-input-is-remembered.md) | Input was copied into the user's home when it lay in the `--software` project |
| fixed | [`neighbours-advice-runs-name`](neighbours-advice-runs-name.md) | A command that a launch advised ran what was in a directory's name |
| fixed | [`neighbours-name-taken-for-message`](neighbours-name-taken-for-message.md) | A file's name in a log line was taken for a host's message |
| fixed | [`clients2-news-overwrites-through-link`](clients2-news-overwrites-through-link.md) | An agent overwrote the user's file through another user's link |
| fixed | [`host-zone-takes-any-text`](host-zone-takes-any-text.md) | A host file accepted an IPv6 zone with shell characters |
| fixed | [`root-exec-on-another-users-dir`](root-exec-on-another-users-dir.md) | Root's `exec --dir` entered another user's node |
| fixed | [`safety2-colleague-swaps-linked-versions`](safety2-colleague-swaps-linked-versions.md) | A job ran the version that a colleague had put in a linked `FILE.versions` |
| fixed | [`safety2-group-save-reopens-public-versions`](safety2-group-save-reopens-public-versions.md) | `save --group` opened a closed `FILE.versions`, with the public versions in it |
| fixed | [`safety2-group-with-users-name`](safety2-group-with-users-name.md) | A group with the user's name passed for private, though it had other members |
| fixed | [`safety2-input-behind-link-remembered`](safety2-input-behind-link-remembered.md) | Input was remembered if `--path` reached it by symlinks |
| fixed | [`safety2-memory-open-on-modeless-storage`](safety2-memory-open-on-modeless-storage.md) | A memory copied private software to storage that opens new files to everyone |
| fixed | [`safety2-strangers-snapshot-in-sticky-dir`](safety2-strangers-snapshot-in-sticky-dir.md) | After a purge, a stranger's snapshot of the same name was run |
| fixed | [`save-ignores-denying-acl`](save-ignores-denying-acl.md) | A shared save ignored an ACL that denies |
| fixed | [`stable-prefix-made-after-job`](stable-prefix-made-after-job.md) | Another user could make the stable prefix after a job |
| fixed | [`stable-prefix-on-login-node`](stable-prefix-on-login-node.md) | On a login node, another user could make the job's prefix |
| fixed | [`unauthenticated-connection-takes-memory`](unauthenticated-connection-takes-memory.md) | A connection could send 64 MiB before it was authenticated |
| fixed | [`operator4-default-acl-runs-colleagues-program`](operator4-default-acl-runs-colleagues-program.md) | With a default ACL on `--tmp-dir`, another user's program ran as the job's user |
| fixed | [`operator4-input-remembered-by-link`](operator4-input-remembered-by-link.md) | `--software . --path .` remembered the input, if a symlink led to the directory |
| fixed | [`leftover-after-stop`](leftover-after-stop.md) | After `stop` or a failed job, a rank's child could still run another user's programs from the removed prefix |

## 2. Saved work is lost

| | case | bug |
|---|---|---|
| fixed | [`quota-without-fallocate`](quota-without-fallocate.md) | On storage without `fallocate`, a memory can still take the quota that a job's output needs |
| fixed | [`truth-link-leaves-prefix`](truth-link-leaves-prefix.md) | A symlink to the directory that holds the mounts led out of the prefix |
| fixed | [`operator-slow-save-undoes-later-save`](operator-slow-save-undoes-later-save.md) | A slow save undid a later one that was already confirmed |
| fixed | [`leads-save-keeps-passing-denial`](leads-save-keeps-passing-denial.md) | A second of "Permission denied" replaced a good snapshot with one that lacked the packages |
| fixed | [`leads-restore-overwrites-version`](leads-restore-overwrites-version.md) | `cp backup FILE` destroyed the current version |
| fixed | [`clients-cancel-unmounts-under-ranks`](clients-cancel-unmounts-under-ranks.md) | At `scancel` the cache was unmounted under ranks that were saving their work |
| fixed | [`neighbours-plan-deletes-through-link`](neighbours-plan-deletes-through-link.md) | `plan` deleted the user's files through a link at JOBFILE.started |
| fixed | [`neighbours-memory-deletes-through-link`](neighbours-memory-deletes-through-link.md) | A launch deleted the user's files through a link under a memory's name |
| fixed | [`operator-prune-removes-version-just-replaced`](operator-prune-removes-version-just-replaced.md) | `prune` removed a version that was current a moment ago |
| fixed | [`neighbours-shared-tmpdir-sweeps-running-job`](neighbours-shared-tmpdir-sweeps-running-job.md) | With TMPDIR on shared storage, a launch removed another machine's running job |
| fixed | [`neighbours-sweep-takes-own-directory`](neighbours-sweep-takes-own-directory.md) | A launch removed a /tmp/treecache-UID that the user had made |
| fixed | [`operator-clear-removes-users-files`](operator-clear-removes-users-files.md) | `memory --clear` deleted the user's files that were named by an MD5 |
| fixed | [`clients-report-erases-job-output`](clients-report-erases-job-output.md) | `--report /dev/stdout` erased all that a batch job had printed |
| fixed | [`operator-memory-spends-quota`](operator-memory-spends-quota.md) | A memory took the user's quota, and the job could not write its results |
| fixed | [`operator-failed-save-locks-out-group`](operator-failed-save-locks-out-group.md) | A failed `save --group` took the good snapshot from its group |
| fixed | [`leads-prune-takes-live-draft`](leads-prune-takes-live-draft.md) | `prune` deleted the draft of a save that was still listing |
| fixed | [`leads-stop-hides-lost-report`](leads-stop-hides-lost-report.md) | `stop` exited 0 when `--report` or `--record` could not be written |
| fixed | [`report-written-through-link`](report-written-through-link.md) | `--report` and `--record` wrote through another user's link |
| fixed | [`safety2-overlapping-save-drops-readers`](safety2-overlapping-save-drops-readers.md) | A save with no flag took a snapshot from the group that had just been given it |
| fixed | [`safety2-prune-after-second-link-moves`](safety2-prune-after-second-link-moves.md) | `prune` removed a version that a second link had just left |
| fixed | [`safety2-prune-takes-other-snapshot`](safety2-prune-takes-other-snapshot.md) | Pruning one snapshot deleted the only version of another |
| fixed | [`purge-replaces-snapshot`](purge-replaces-snapshot.md) | A save of a tree that a purge has emptied replaces the good snapshot |
| fixed | [`operator4-prune-deletes-linked-version`](operator4-prune-deletes-linked-version.md) | `prune` deleted a version that a link led to by way of another |
| fixed | [`operator4-save-forgets-linked-backup`](operator4-save-forgets-linked-backup.md) | After FILE was linked to a backup, a save locked the group out, and took a purged tree |
| fixed | [`operator4-prune-after-link-moved-back`](operator4-prune-after-link-moved-back.md) | After `mv FILE.orig FILE`, `prune` removed a version that was current a moment ago |
| fixed | [`operator4-memory-probe-fills-disk`](operator4-memory-probe-fills-disk.md) | A memory's probe took all free space for an instant, and the job's output got `ENOSPC` |
| fixed | [`check4-prune-no-grace-behind-chain`](check4-prune-no-grace-behind-chain.md) | `prune` gave no grace to a version that a chain of links had just left |

## 3. The root's proof lets wrong answers through

| | case | bug |
|---|---|---|
| limit | [`proof2-chmod-and-new-name-admitted`](proof2-chmod-and-new-name-admitted.md) | A directory that is opened by `chmod` after the start, and then gains a name, is served with its new mode |
| open | [`proof2-rsync-beside-input-fails-job`](proof2-rsync-beside-input-fails-job.md) | `rsync -a` of one new file into a directory makes its old files `ESTALE` |
| limit | [`proof2-small-overwrite-served-empty`](proof2-small-overwrite-served-empty.md) | A file of up to 64 KB that was being overwritten was still served as empty |
| open | [`link-in-other-case-is-stale`](link-in-other-case-is-stale.md) | A new hard link whose name differs from its file's only in case gives `ESTALE` |
| fixed | [`core4-writer-scan-deadlocks-root`](core4-writer-scan-deadlocks-root.md) | The root's search for writers can wait for a rank that waits for the root |
| fixed | [`truth-overwrite-served-empty`](truth-overwrite-served-empty.md) | A file that was being overwritten was served as empty |
| fixed | [`core4-changed-link-target-served-live`](core4-changed-link-target-served-live.md) | A package that was linked into site-packages, and changed after the start, was read live |
| fixed | [`core4-fault-sends-link-to-storage`](core4-fault-sends-link-to-storage.md) | A fault turned a symlink in site-packages into one to real storage |
| fixed | [`truth-root-lacks-mount`](truth-root-lacks-mount.md) | If the first host lacked a mount, healthy hosts were told that its files did not exist |
| fixed | [`recovery-root-without-mount`](recovery-root-without-mount-first.md) | One node that starts without its storage mount ruins the whole job once it is the root, and Python runs other code |
| fixed | [`leads-job-keeps-passing-denial`](leads-job-keeps-passing-denial.md) | One second of "Permission denied" from storage lasted for the whole job |
| open | [`leads-passing-denial-on-nfs`](leads-passing-denial-on-nfs.md) | An NFS server that lost the user's group for seconds denied them for the whole job |
| fixed | [`truth-nfs3-listing-from-client-cache`](truth-nfs3-listing-from-client-cache.md) | On NFS 3 a stale listing in the client's cache made files "not found" |
| fixed | [`truth-outage-becomes-missing`](truth-outage-becomes-missing.md) | A 2 s outage left a false "not found", or an empty listing, for the rest of the job |
| fixed | [`truth-listing-older-than-files`](truth-listing-older-than-files.md) | Listings made at the launch were older than the job's instant |
| fixed | [`leads-save-omits-new-top-file`](leads-save-omits-new-top-file.md) | A save left out a file that was added to the tree's top as it began |
| fixed | [`truth-directory-mode-after-start`](truth-directory-mode-after-start.md) | A directory showed its mode from after the instant, and Python imported another package |
| fixed | [`truth-swapped-directory-mixes`](truth-swapped-directory-mixes.md) | A large directory that was swapped by rename gave a mixture of both versions |
| fixed | [`truth-clock-unread-behind-link`](truth-clock-unread-behind-link.md) | Storage's clock was not read behind a symlink, or on slow storage |
| fixed | [`leads-failed-automount-lasts`](leads-failed-automount-lasts.md) | One failed automount made a project "not found" for the rest of the job |
| fixed | [`leads-mount-made-mid-job`](leads-mount-made-mid-job.md) | A volume that was mounted over input during the job was served |
| fixed | [`truth-writeback-fuse-mixes`](truth-writeback-fuse-mixes.md) | On FUSE storage with the write-back cache, a rewritten file was read as a mixture |
| fixed | [`truth-unlisted-name-missing`](truth-unlisted-name-missing.md) | A directory that storage hides from listings, such as `.snapshot`, did not exist |
| fixed | [`truth-new-directory-admitted`](truth-new-directory-admitted.md) | A new directory was served in place of the file that had its name |
| fixed | [`truth-btrfs-snapshot-after-start`](truth-btrfs-snapshot-after-start.md) | A Btrfs snapshot that was made after the start passed for old |
| fixed | [`reports-size-zero-with-content`](reports-size-zero-with-content.md) | A file whose size storage does not know was served empty |
| fixed | [`proof2-acl-on-noexec-unreadable`](proof2-acl-on-noexec-unreadable.md) | A program that an ACL shared could not be read on a `noexec` mount |
| fixed | [`proof2-brief-outage-becomes-missing`](proof2-brief-outage-becomes-missing.md) | A 50 ms remount behind the server still left a lasting "not found" |
| fixed | [`proof2-failed-automount-named-share`](proof2-failed-automount-named-share.md) | A failed automount named `share` was still "not found" |
| fixed | [`proof2-login-mount-disables-handover`](proof2-login-mount-disables-handover.md) | A mount that only the planner had delayed the launch, and stopped the root from ever handing over |
| fixed | [`proof2-nfs4-acl-denial-fails-job`](proof2-nfs4-acl-denial-fails-job.md) | On NFS 4, a private directory with an ACL gave `EIO` in place of `EACCES` |
| fixed | [`proof2-planner-lacks-mount`](proof2-planner-lacks-mount.md) | If the host that lacked a mount also planned the job, healthy hosts were told that its files did not exist |
| fixed | [`proof2-preallocated-file-unreadable`](proof2-preallocated-file-unreadable.md) | A file with over 5 GB set aside could never be read |
| refused | [`proof2-union-swap-mixes`](proof2-union-swap-mixes.md) | On mergerfs, swapping the parent of a large directory still mixed two versions |
| fixed | [`recovery-root-without-mount-first`](recovery-root-without-mount-first.md) | A first node without its storage mount ruined the whole job |
| fixed | [`other-case-is-missing`](other-case-is-missing.md) | On storage that ignores case, a name in another case is "not found" |
| fixed | [`launch3-hidden-name-fails-job`](launch3-hidden-name-fails-job.md) | A look for `.ckpt` in a listed directory that had gained a file gave `ESTALE` |
| fixed | [`launch3-other-case-changed-is-missing`](launch3-other-case-changed-is-missing.md) | On storage that ignores case, a changed file was "not found" by its other spelling |
| fixed | [`steps3-other-case-output-fails-job`](steps3-other-case-output-fails-job.md) | A new name that differs from a listed one only in case gave `ESTALE` |
| fixed | [`hole-of-other-tree-gives-zeros`](hole-of-other-tree-gives-zeros.md) | A reader that became the root gave zeros for data, if it had opened a sparse file during a swap |
| fixed | [`reader-on-clone-mixes`](reader-on-clone-mixes.md) | With `--readers`, ranks get a clone's bytes if one node has mounted that, and another machine writes to it |

## 4. Two things are taken for one

| | case | bug |
|---|---|---|
| fixed | [`operator-unpack-gives-other-files-bytes`](operator-unpack-gives-other-files-bytes.md) | An unpacked snapshot gave one file's bytes for another |
| fixed | [`reports-same-inode-number`](reports-same-inode-number.md) | Two files with one inode number and equal attributes gave the same bytes |
| fixed | [`operator-memory-stale-on-exported-image`](operator-memory-stale-on-exported-image.md) | A memory served old bytes from a rebuilt image that was exported or under an overlay |
| fixed | [`operator-memory-hides-new-file-in-union`](operator-memory-hides-new-file-in-union.md) | On a union file system a remembered listing hid new files from every later launch |
| fixed | [`operator-resave-stale-on-image`](operator-resave-stale-on-image.md) | On an image, saving again kept old bytes, and `diff` said that all matched |
| fixed | [`history-unpacked-order`](history-unpacked-order.md) | Nodes that unpacked a snapshot each listed a directory in their own order |
| fixed | [`operator-site-snapshot-denies-licensed-user`](operator-site-snapshot-denies-licensed-user.md) | A snapshot denied users what only its saver could not read |
| fixed | [`leads-snapshot-serves-unlistable-live`](leads-snapshot-serves-unlistable-live.md) | A snapshot served live files from a directory that its saver could not list |
| fixed | [`operator-no-warning-for-nested-env`](operator-no-warning-for-nested-env.md) | `--snapshot` gave no warning of an install in an environment below the saved directory |
| fixed | [`operator-install-hidden-by-attribute-cache`](operator-install-hidden-by-attribute-cache.md) | The client's attribute cache hid an install from the warning of `--snapshot` |
| fixed | [`launch-gets-version-before-save`](launch-gets-version-before-save.md) | A launch just after a save on another machine ran the version before it |
| fixed | [`leads-lagging-clock-hides-install`](leads-lagging-clock-hides-install.md) | Where storage's clock lagged, an install soon after a save went unnoticed |
| fixed | [`reports-unpack-grants-execute`](reports-unpack-grants-execute.md) | Unpacking let the user run what only its owner could |
| fixed | [`stress-petabyte-wrap`](stress-petabyte-wrap.md) | A read at 4 PiB of a sparse file gave the bytes at offset 0 |
| fixed | [`operator2-resave-launders-unsettled`](operator2-resave-launders-unsettled.md) | Saving again made a half-written file pass for settled |
| fixed | [`operator4-save-in-job-records-nobody`](operator4-save-in-job-records-nobody.md) | A save in a job's user namespace recorded `nobody`, and later jobs ran other code |

## 5. The prefix shows files that storage does not have

| | case | bug |
|---|---|---|
| fixed | [`launch2-link-chain-false-answer`](launch2-link-chain-false-answer.md) | A chain of symlinks that storage resolves gives `EACCES` or `ENOENT` by the prefix |
| open | [`shim-hides-real-launcher`](shim-hides-real-launcher.md) | In a script, a search of `PATH` for a launcher finds the shim, and not the real file |
| fixed | [`reports-starter-loses-output`](reports-starter-loses-output.md) | `python $(which tool)` lost the tool's output |
| fixed | [`reports-sourced-script`](reports-sourced-script.md) | Sourcing an environment's script ended the caller |
| fixed | [`reports-beside-a-script`](reports-beside-a-script.md) | What lay beside `which tool` was "not found" |
| fixed | [`reports-starter-not-python`](reports-starter-not-python.md) | An environment's Perl, R and Ruby scripts broke when handed to their interpreter |
| fixed | [`reports-execute-only`](reports-execute-only.md) | A program that can only be executed was passed over for another |
| fixed | [`reports-relative-link-to-node`](reports-relative-link-to-node.md) | A relative symlink to the node's own disk failed, and a venv was skipped |
| fixed | [`reports-link-above-root`](reports-link-above-root.md) | A symlink that climbs past `/` was a false "not found" |
| fixed | [`clients2-driver-step-runs-old-package`](clients2-driver-step-runs-old-package.md) | After `pip install`, a step that `sys.executable` launched ran the old package |
| fixed | [`clients2-nested-link-freezes-source`](clients2-nested-link-freezes-source.md) | With no flag, the user's source was frozen if its symlink lay deeper in site-packages |
| fixed | [`clients2-new-env-runs-base-python`](clients2-new-env-runs-base-python.md) | A step in a new environment under conda's `envs` ran the base's Python |
| fixed | [`steps2-link-climbs-after-link`](steps2-link-climbs-after-link.md) | A symlink that passes through another and then climbs past / is a false "not found" |
| refused | [`excluded-directory-is-skipped`](excluded-directory-is-skipped.md) | By the prefix, a directory that `--exclude` names is a symlink, which `find` and `os.walk` do not enter |
| limit | [`path-climbs-out-of-prefix`](path-climbs-out-of-prefix.md) | A path with more `..` than its directory is deep climbs out of the prefix, and is "not found" |
| limit | [`launch4-rank-finds-shim-for-srun`](launch4-rank-finds-shim-for-srun.md) | With a tree in place, the path that a rank finds for `srun` fails in a job that it submits |
| fixed | [`centre-trap-invents-top-name`](centre-trap-invents-top-name.md) | Before a job's cache has started, any name directly under `/treecache` can look like a directory |

## 6. The cache is absent, or is another job's

| | case | bug |
|---|---|---|
| fixed | [`steps2-salloc-search-path-fails`](steps2-salloc-search-path-fails.md) | Under `salloc`, `{treecache}` in a search path stops or fails a good job |
| fixed | [`clients-salloc-script-finds-no-input`](clients-salloc-script-finds-no-input.md) | Under salloc, a script found no input under the prefix, and exited 0 |
| fixed | [`clients-late-host-bare-srun-finds-nothing`](clients-late-host-bare-srun-finds-nothing.md) | After `start`, a bare srun's rank on a late host found no input |
| fixed | [`clients-dropped-ssh-unmounts-under-ranks`](clients-dropped-ssh-unmounts-under-ranks.md) | When the launcher's ssh dropped, the cache was unmounted under a rank that had set its title |
| fixed | [`leads-down-node-reads-as-missing`](leads-down-node-reads-as-missing.md) | When a node's front died, a job with only input took its files for missing, and exited 0 |
| fixed | [`leads-steps-end-lifeline`](leads-steps-end-lifeline.md) | After 1,000 steps with mounts of their own, the lifeline ended |
| fixed | [`clients-exec-joins-earlier-job`](clients-exec-joins-earlier-job.md) | A job's ranks were served by an earlier job's nodes |
| fixed | [`clients-job-shares-submitters-cache`](clients-job-shares-submitters-cache.md) | A submitted job used its submitter's cache |
| fixed | [`clients-step-on-other-node-starts-new-cache`](clients-step-on-other-node-starts-new-cache.md) | A `run` on another of the job's nodes started a second cache |
| fixed | [`clients-start-outlives-job`](clients-start-outlives-job.md) | A one-node job that failed before `stop` left its cache running |
| fixed | [`review-chained-job-refused`](review-chained-job-refused.md) | A job that a rank had submitted could not start the cache |
| fixed | [`steps2-hidepid-loses-shims`](steps2-hidepid-loses-shims.md) | With `hidepid`, a script in place lost its shims, and its ranks read live storage |
| open | [`launch2-srun-from-prefix-runs-in-tmp`](launch2-srun-from-prefix-runs-in-tmp.md) | A step whose working directory is under the prefix runs in /tmp, finds no input and exits 0 |
| fixed | [`steps2-driver-rank-absent-cache`](steps2-driver-rank-absent-cache.md) | A driver rank's own srun, on a host with no cache, is told that the input does not exist, and the job exits 0 |
| fixed | [`driver-rank-ssh-absent-cache`](driver-rank-ssh-absent-cache.md) | A worker that a rank starts by ssh, on a host with no cache, is told that the input does not exist, and the job exits 0 |
| fixed | [`launch3-marked-driver-absent-cache`](launch3-marked-driver-absent-cache.md) | A driver's own `srun` is not counted under a bare `{treecache-exec}`, or with `--hosts` |
| open | [`lone-worker-absent-cache`](lone-worker-absent-cache.md) | A rank's only worker, sent by ssh to a host with no cache, finds no input, and the job exits 0 |
| fixed | [`walled-host-taken-for-down`](walled-host-taken-for-down.md) | A script exited 0 though a host was up without its cache, if only a shell could reach that host |
| fixed | [`late-news-of-use-exits-0`](late-news-of-use-exits-0.md) | A job exited 0 though a worker had missed its input, if a mount process stalled or died just after another worker's read |
| refused | [`check4-false-workers-fail-job`](check4-false-workers-fail-job.md) | A right job with no workers can be failed for an idle host that has no cache |
| fixed | [`check4-status-timeout-fails-job`](check4-status-timeout-fails-job.md) | With one idle host cut off and another without its cache, a right job failed at random |
| fixed | [`check4-late-host-used-later`](check4-late-host-used-later.md) | A late host was forgiven if a later worker used it, though an earlier one had found no input |
| fixed | [`launch3-rank-submits-prefix`](launch3-rank-submits-prefix.md) | A job that a rank submits inherits paths under the prefix, unless there is `--software` |
| limit | [`sbatch-by-path-passes-prefix`](sbatch-by-path-passes-prefix.md) | A job that is submitted past the shims, as by `/usr/bin/sbatch`, inherits paths under the prefix |
| fixed | [`launch3-salloc-mark-stops-launcher`](launch3-salloc-mark-stops-launcher.md) | Under `salloc`, `{treecache}` in `PATH` stops a launcher behind `timeout` whose line has a program before the mark |
| refused | [`clients4-ssh-run-starts-second-cache`](clients4-ssh-run-starts-second-cache.md) | After `start`, `ssh NODE treecache run` starts a second cache, which has a later snapshot |
| fixed | [`clients4-tcsh-strips-mark`](clients4-tcsh-strips-mark.md) | In a csh script, `{treecache}/path` lost its braces, and ranks found no input |
| fixed | [`clients4-submit-from-prefix-directory`](clients4-submit-from-prefix-directory.md) | A job that was submitted from a directory under the prefix started in `/tmp` |
| open | [`clients4-child-loses-cache`](clients4-child-loses-cache.md) | `run` takes the cache away under a rank's child that has the prefix only in its variables |
| fixed | [`clients4-suffixed-launcher-in-script`](clients4-suffixed-launcher-in-script.md) | A script's `mpirun.openmpi` was not wrapped |
| refused | [`clients4-script-path-passes-shim`](clients4-script-path-passes-shim.md) | A script that resets `PATH`, or puts Slurm's directory first, launches ranks that read live storage for a tree in place |
| fixed | [`clients4-workers-miss-in-place`](clients4-workers-miss-in-place.md) | Workers that a rank launched read live storage for a tree in place |
| fixed | [`launch4-child-hides-outage`](launch4-child-hides-outage.md) | A process that a job left running turned an outage above its tree in place into exit 0 |
| limit | [`launch4-next-stage-gets-old-snapshot`](launch4-next-stage-gets-old-snapshot.md) | A `run` that a leftover rank calls joins the cache of a run that has ended |
| refused | [`launch4-workers-still-miss-in-place`](launch4-workers-still-miss-in-place.md) | Workers that `mpirun` spawns read live storage for a tree in place, if a program comes before the mark |
| fixed | [`final4-reused-job-file-serves-old-snapshot`](final4-reused-job-file-serves-old-snapshot.md) | In a job of two nodes, a reused job file served the ended job's snapshot |
| limit | [`centre-other-group`](centre-other-group.md) | At a centre, a process with another group than its job cannot enter the prefix |
| refused | [`centre-heterogeneous-job`](centre-heterogeneous-job.md) | At a centre, each component of a heterogeneous job has its own snapshot |
| open | [`centre-other-jobs-mount`](centre-other-jobs-mount.md) | At a centre, a job can meet the mounts of one that is suspended, or whose epilog its node missed |
| open | [`centre-step-still-in-tmp`](centre-step-still-in-tmp.md) | At a centre, a step whose `srun` has its own `--prolog` still starts in `/tmp` |

## 7. The launcher changes the command

| | case | bug |
|---|---|---|
| fixed | [`advice-freezes-variables`](advice-freezes-variables.md) | Advice repeated the user's command, with the shell's variables already replaced |
| open | [`signals-that-go-keeps`](signals-that-go-keeps.md) | Some signals are not as they would be with no cache |
| fixed | [`clients-late-host-drops-functions`](clients-late-host-drops-functions.md) | One late host changed every rank's environment |
| fixed | [`clients-ctrl-c-script-goes-on`](clients-ctrl-c-script-goes-on.md) | After Ctrl-C a script went on to its next line |
| fixed | [`clients-signal-delivered-twice`](clients-signal-delivered-twice.md) | The command got each of the scheduler's signals twice |
| fixed | [`review-script-taken-for-launcher`](review-script-taken-for-launcher.md) | A word that was only named like a launcher had the wrapper put among the program's arguments |
| fixed | [`clients-chdir-rewrites-other-option`](clients-chdir-rewrites-other-option.md) | `srun --chdir {treecache}$PWD` turned the same path in other options into "/" |
| fixed | [`review-joined-chdir-runs-in-tmp`](review-joined-chdir-runs-in-tmp.md) | `srun -D{treecache}DIR` started the ranks in /tmp |
| fixed | [`review-mpirun-path-ignored`](review-mpirun-path-ignored.md) | `mpirun --path DIR` ran another program under the cache |
| fixed | [`review-shim-drops-users-path`](review-shim-drops-users-path.md) | The shim took the user's own `*-launcher/bin` off PATH |
| fixed | [`clients-resubmitted-job-differs`](clients-resubmitted-job-differs.md) | A job that the command submitted had a changed variable, or lost the stable prefix |
| fixed | [`review-nohup-run-dies`](review-nohup-run-dies.md) | Under nohup, a hang-up killed the command of `run` |
| fixed | [`clients-late-host-breaks-exec-mark`](clients-late-host-breaks-exec-mark.md) | With one host down, `{treecache-exec}` failed on healthy hosts behind `ssh` |
| fixed | [`clients-shim-needs-environment`](clients-shim-needs-environment.md) | `srun` in a script became treecache itself if the script passed on only part of its environment |
| fixed | [`stress-long-path-e2big`](stress-long-path-e2big.md) | With a PATH of about 47 KB in the job's software, no rank started |
| fixed | [`clients2-dotdot-runs-other-program`](clients2-dotdot-runs-other-program.md) | `SYMLINK/..` in a search path made ranks run another program |
| fixed | [`clients2-script-gets-relative-name`](clients2-script-gets-relative-name.md) | `srun ./run.sh` gave the script a relative `$0` |
| fixed | [`launch2-new-job-by-srun-is-wrapped`](launch2-new-job-by-srun-is-wrapped.md) | An `srun` that made a new job had its ranks wrapped, and they could not start |
| fixed | [`launch2-shim-runs-unloaded-launcher`](launch2-shim-runs-unloaded-launcher.md) | `$(command -v mpirun)` ran the MPI that the script had unloaded |
| fixed | [`run-drops-signals`](run-drops-signals.md) | `run` dropped ALRM, URG and XCPU, and died of RTMIN |
| fixed | [`srun-options-unknown`](srun-options-unknown.md) | The parser did not know some of `srun`'s options |
| fixed | [`launch2-ctrl-c-in-cleanup-is-lost`](launch2-ctrl-c-in-cleanup-is-lost.md) | Ctrl-C while `run` cleans up is lost, and the script goes on |
| fixed | [`launch2-killed-run-leaves-command`](launch2-killed-run-leaves-command.md) | SIGKILL to `run` reaches the command as SIGTERM, so one that catches that runs on |
| fixed | [`launch2-mpirun-script-gets-relative-name`](launch2-mpirun-script-gets-relative-name.md) | `mpirun run.sh` gives the script an absolute `$0`, and under the cache a relative one |
| fixed | [`launch2-preload-stops-job`](launch2-preload-stops-job.md) | With an LD_PRELOAD that needs LD_LIBRARY_PATH, a one-node job cannot start, and one host down stops every rank |
| fixed | [`launch3-prefix-path-runs-other-launcher`](launch3-prefix-path-runs-other-launcher.md) | With `{treecache}` in `PATH`, `run` started the system's `mpirun` and not the environment's |
| fixed | [`launch3-second-program-runs-other-code`](launch3-second-program-runs-other-code.md) | Under `salloc`, a second program of `mpirun` had a literal `{treecache}` in its search paths |
| fixed | [`check4-shim-path-dead-mount`](check4-shim-path-dead-mount.md) | Once its front had died, a rank with only input could start no program by name |
| fixed | [`check4-rank-shim-spoils-submit`](check4-rank-shim-spoils-submit.md) | A rank's `sbatch`, called by its resolved path, spoilt the later job's `PATH` |
| fixed | [`clients4-chdir-moves-srun-files`](clients4-chdir-moves-srun-files.md) | With `--chdir` under the prefix, `srun` sought its relative `--input` and `--output` in `/` |
| fixed | [`clients4-rank-sbatch-shim`](clients4-rank-sbatch-shim.md) | A rank's `sbatch` passed on a venv's invented path, and failed under an exported `SHELLOPTS` |
| fixed | [`steps3-program-before-mark-runs-other-code`](steps3-program-before-mark-runs-other-code.md) | Under `salloc`, a program before `{treecache-exec}` had a literal `{treecache}` in its search paths |
| fixed | [`clients4-argument-taken-for-script`](clients4-argument-taken-for-script.md) | With `--software`, a program's argument was taken for its script, and gained the prefix |
| fixed | [`clients4-script-loses-its-name`](clients4-script-loses-its-name.md) | A cached script runs under the name `python`, so `pkill NAME` misses it |
| open | [`script-behind-env-loses-its-name`](script-behind-env-loses-its-name.md) | Behind `env` or `timeout`, a cached script still runs under the name `python` |
| fixed | [`clients4-relative-pythonpath-runs-other-code`](clients4-relative-pythonpath-runs-other-code.md) | With `--software .`, a relative `PYTHONPATH` stayed in the first directory, and Python ran other code |
| fixed | [`check4-module-launcher-script-live`](check4-module-launcher-script-live.md) | With `--software .`, the script of `python -m LAUNCHER` stays on storage unless that module is known |
| fixed | [`proof4-relative-pythonpath-skips-snapshot`](proof4-relative-pythonpath-skips-snapshot.md) | With a relative `PYTHONPATH`, a snapshot that only the prefix serves was mixed with live code |
| fixed | [`launch4-spawn-beyond-hosts-runs-nothing`](launch4-spawn-beyond-hosts-runs-nothing.md) | With a tree in place, `MPI_Comm_spawn` to a machine with no cache runs nothing, and `run` exits 0 |
| open | [`spawn-beyond-named-hosts`](spawn-beyond-named-hosts.md) | `MPI_Comm_spawn` beyond the machines of `--hosts` still runs nothing, and `run` exits 0 |
| fixed | [`last4-cancelled-rank-loses-run`](last4-cancelled-rank-loses-run.md) | A cancelled or leftover rank's own `run` was refused |
| fixed | [`last4-fork-agent-loads-live-code`](last4-fork-agent-loads-live-code.md) | `mpirun`'s ranks ran a preloaded library from live storage, and each searched storage |

## 8. Guessing, and errors that programs swallow

| | case | bug |
|---|---|---|
| fixed | [`two-names`](two-names.md) | Two paths were one item |
| fixed | [`site_snapshot_stale`](site_snapshot_stale.md) | A centre's snapshot ran stale code after an edit or a rollback |
| fixed | [`skipped-input`](skipped-input.md) | A program swallowed `ESTALE`, and the job exited 0 |
| fixed | [`list-order`](list-order.md) | A directory that was slow to list came in another order in a later launch |
| fixed | [`own-module-output-frozen`](own-module-output-frozen.md) | A user's own source and output were frozen |
| fixed | [`task-farm-module-purge-wrong-package`](task-farm-module-purge-wrong-package.md) | `module purge` left the module's package first |
| fixed | [`reinstall-between-steps-runs-old-code`](reinstall-between-steps-runs-old-code.md) | A step ran what `pip` had replaced |
| fixed | [`make-bakes-prefix-into-rpath`](make-bakes-prefix-into-rpath.md) | A step linked with the prefix |
| fixed | [`compile-rpath`](compile-rpath.md) | A rank linked with the prefix |
| fixed | [`abs-needed`](abs-needed.md) | One library was loaded twice, and freed twice |
| fixed | [`dead_front_local`](dead_front_local.md) | When the front died, another module ran |
| fixed | [`dead_front_script_dir`](dead_front_script_dir.md) | When the front died, a module beside the script was passed over |
| fixed | [`no_descriptor_no_kill`](no_descriptor_no_kill.md) | A front with no descriptor left killed nobody, and another module ran |
| fixed | [`few_descriptors`](few_descriptors.md) | Later steps' ranks were killed in silence |
| fixed | [`innocent_killed`](innocent_killed.md) | Readers of data, and the user's own shell, were killed |
| fixed | [`neighbour_job_killed`](neighbour_job_killed.md) | One job's end killed another's rank |
| open | [`pytest-neighbour`](pytest-neighbour.md) | pytest fails with `ESTALE` if it is given an installed file, and the job writes near its environment |
| fixed | [`script-srun-console-script-uncached`](script-srun-console-script-uncached.md) | The launch said that a step was cached, and it was not |
| fixed | [`mode-eval-uncaches-environment`](mode-eval-uncaches-environment.md) | A word in the command left the environment on storage |
| fixed | [`gpu-wrapper-modules`](gpu-wrapper-modules.md) | The advice named 31 flags |
| fixed | [`flat-rpath`](flat-rpath.md) | The advice named a flag that was given |
| fixed | [`clients2-dead-mount-stop-exits-0`](clients2-dead-mount-stop-exits-0.md) | After `start`, a dead mount gave the script errors, and `stop` exited 0 |
| fixed | [`clients2-dropped-ssh-loses-error`](clients2-dropped-ssh-loses-error.md) | After a dropped ssh, the error of a rank that was not wrapped was never fetched |
| fixed | [`clients2-monitor-step-fails-good-job`](clients2-monitor-step-fails-good-job.md) | A monitor step that was left running failed a good job |
| fixed | [`clients2-plain-errors-0-is-on`](clients2-plain-errors-0-is-on.md) | `TREECACHE_PLAIN_ERRORS=0` turned plain errors on |
| fixed | [`clients2-ssh-worker-error-ignored`](clients2-ssh-worker-error-ignored.md) | The error of a worker that the job started by ssh did not fail the job |
| fixed | [`clients2-title-loses-plain-errors`](clients2-title-loses-plain-errors.md) | A process that set its title lost `TREECACHE_PLAIN_ERRORS` |
| fixed | [`core2-job-script-error-exits-0`](core2-job-script-error-exits-0.md) | After `start`, the job script's own errors did not fail the job while a step ran |
| fixed | [`core2-mount-dead-between-steps`](core2-mount-dead-between-steps.md) | A mount that died between steps failed nothing |
| fixed | [`core2-silent-host-error-exits-0`](core2-silent-host-error-exits-0.md) | An error was lost if its host's connection had fallen silent |
| fixed | [`steps2-killed-monitor-fails-stop`](steps2-killed-monitor-fails-stop.md) | `stop` failed a good job for a monitor step that the script had just killed |
| fixed | [`launch2-term-then-step-loses-error`](launch2-term-then-step-loses-error.md) | After a job-wide SIGTERM, steps go on using the cache of `start`, and their errors no longer fail them |
| fixed | [`steps2-local-disk-denial-exits-0`](steps2-local-disk-denial-exits-0.md) | The cache denies a path on a node's own disk, the ranks find no input, and the job exits 0 |
| fixed | [`clients4-own-bin-beside-venv-frozen`](clients4-own-bin-beside-venv-frozen.md) | With no flag, the user's own script was frozen if it lay in the `bin` of `python -m venv .` |
| fixed | [`package-imports-empty`](package-imports-empty.md) | A package whose `__init__.py` had changed was imported as an empty namespace package |
| fixed | [`hidden-threads-killed-for-errors`](hidden-threads-killed-for-errors.md) | A process that `/proc` hides was killed if several of its threads had failed reads |

## 9. With no fault, a job fails or floods storage

| | case | bug |
|---|---|---|
| fixed | [`dangling-link-asks-storage`](dangling-link-asks-storage.md) | Every node asked storage for the missing target of a package's symlink |
| fixed | [`stress-crowded-workdir`](stress-crowded-workdir.md) | A job that writes output in a crowded working directory is killed, and the remedy that it is told does nothing |
| fixed | [`review-recursive-directory-size`](review-recursive-directory-size.md) | Where a directory's size is that of its whole tree, output in the working directory kills the ranks |
| fixed | [`stress-flat-size-dir-eio`](stress-flat-size-dir-eio.md) | Where directories report a small `st_size`, opening one file lists the whole directory first, and gives EIO if that is long |
| fixed | [`stress-tiny-files-eio`](stress-tiny-files-eio.md) | Very many tiny files outgrow the cache's index, and give EIO in a later epoch |
| fixed | [`piece-fetched-before-its-chunk`](piece-fetched-before-its-chunk.md) | Random reads of input that fits could fetch a few bytes twice |
| open | [`others-use-up-threads`](others-use-up-threads.md) | The cache process still crashes if processes other than ranks, or ranks in a user namespace, reach the hard `ulimit -u` |
| open | [`review-launch-changes-directory`](review-launch-changes-directory.md) | A launch changes a directory on storage, and so gives another job `ESTALE` |
| fixed | [`recovery-long-hold`](recovery-long-hold.md) | `run` gave up on a hold for input that was making progress |
| fixed | [`history-full-cache-spins`](history-full-cache-spins.md) | A full cache of small files spun in compaction until its process was killed |
| fixed | [`stress-sweep-crawls-tree`](stress-sweep-crawls-tree.md) | Reading a directory's only file made the cache crawl the whole tree below it |
| fixed | [`stress-sample-dirs-oom`](stress-sample-dirs-oom.md) | With one directory for each sample, the cache listed the whole data set and was killed for memory |
| fixed | [`stress-two-huge-dirs`](stress-two-huge-dirs.md) | Reading from two huge directories in turn fell to 3 opens a second |
| fixed | [`review-other-case-kills-front`](review-other-case-kills-front.md) | A panic in a guess ended the front, and the node's mount with it |
| fixed | [`history-hold-skips-links`](history-hold-skips-links.md) | Input that is a directory of symlinks was neither held for nor preloaded |
| fixed | [`history-preload-skips-snapshot`](history-preload-skips-snapshot.md) | `--preload` of a tree that a saved snapshot serves loaded nothing |
| fixed | [`drifting_ranks`](drifting_ranks.md) | One pass over an input of 1.5 times the caches gave the slowest node `EIO` |
| fixed | [`scattered_oversized`](scattered_oversized.md) | Reading each 32 KiB record of a large input once gave `EIO` |
| fixed | [`history-forgotten-inodes-refetch`](history-forgotten-inodes-refetch.md) | Once the kernel had dropped a file's inode, random reads of input that fits spent its fetches |
| fixed | [`stress-thread-limit-crash`](stress-thread-limit-crash.md) | When ranks came near `ulimit -u`, the cache process crashed again and again |
| fixed | [`stress-ulimit-v-f`](stress-ulimit-v-f.md) | No job started under `ulimit -v` below about 7 GB, or `ulimit -f` below 4 GiB |
| fixed | [`operator-diff-disables-site-snapshot`](operator-diff-disables-site-snapshot.md) | `snapshot diff` changed the tree that it checked |
| fixed | [`review-open-files-block-removal`](review-open-files-block-removal.md) | The root kept storage's files open, so a job could not remove input that it had finished with |
| fixed | [`reports-listed-but-missing`](reports-listed-but-missing.md) | A name that was listed but missing was asked for about 45 times |
| fixed | [`reports-short-reads-from-storage`](reports-short-reads-from-storage.md) | Short reads from healthy storage gave `EIO` |
| fixed | [`leads-renumbered-inodes`](leads-renumbered-inodes.md) | On FUSE storage that renumbers forgotten inodes, unchanged files gave `EIO` |
| fixed | [`operator2-replay-spends-fetches`](operator2-replay-spends-fetches.md) | A job that worked in its first launch got `EIO` in its second |
| fixed | [`operator2-second-launch-wedges`](operator2-second-launch-wedges.md) | A root whose cache was full of small files could deadlock, and ranks got `EIO` with no fault |
| fixed | [`steps3-listed-input-outgrows-node-memory`](steps3-listed-input-outgrows-node-memory.md) | Large directories that a command names swelled the job, and every process of every node |
| fixed | [`watch3-crowded-workdir-again`](watch3-crowded-workdir-again.md) | Output in a working directory of over some 60,000 names still kills ranks that import from it |
| fixed | [`watch3-idle-array-floods-storage`](watch3-idle-array-floods-storage.md) | Each idle job with a tree in place asked storage ten times a second |
| open | [`operator4-snapshot-of-moved-tree`](operator4-snapshot-of-moved-tree.md) | No job can use a snapshot once a symlink stands in the way to its tree |
| fixed | [`check4-moved-tree-refused-without-userns`](check4-moved-tree-refused-without-userns.md) | Where user namespaces are forbidden, a moved tree's snapshot was refused, though the prefix could serve it |
| refused | [`check4-prune-follows-unrelated-link`](check4-prune-follows-unrelated-link.md) | `prune` hung if a symlink beside FILE led to broken storage. It now stops there, and removes nothing |
| open | [`proof4-link-to-scratch-fails-job`](proof4-link-to-scratch-fails-job.md) | A link from `site-packages` to the job's own output, directly in a sticky directory, fails the job |
| fixed | [`trial4-burst-loses-last-fetch`](trial4-burst-loses-last-fetch.md) | A burst of readers in a third pass can lose a few files |
| fixed | [`launch4-lingering-caches-pile-up`](launch4-lingering-caches-pile-up.md) | Each `run` that leaves a `sleep` behind leaves a whole cache |
| open | [`unseen-srun-waits-for-cache`](unseen-srun-waits-for-cache.md) | An `srun` that `run` does not see can wait for as long as the cache runs |
| fixed | [`unheld-job-overloads-storage`](unheld-job-overloads-storage.md) | A job of under 375 ranks is not held for its input if storage answers stats quickly but reads slowly, and its ranks get EIO |
| open | [`ranks-part-ways-late`](ranks-part-ways-late.md) | Ranks that start alike, and later all want different files of their software, get `EIO` |
| fixed | [`scratch-leaves-cache-no-disk`](scratch-leaves-cache-no-disk.md) | A job that had filled most of its disk lost its cache there, though gigabytes were free |

## 10. A fault elsewhere gives a hang, a fourth fetch or an error

| | case | bug |
|---|---|---|
| fixed | [`late-poll-fails-right-job`](late-poll-fails-right-job.md) | At a centre, a host that paused as a run ended could fail a right job |
| fixed | [`recovery-lost-replies`](recovery-lost-replies.md) | Storage serves one file 11 to 21 times when its replies to the root are lost |
| fixed | [`scale-suspend-kills-ranks`](scale-suspend-kills-ranks.md) | A job that is suspended for over 25 s with a call in flight has its ranks killed the moment that it is resumed |
| fixed | [`recovery-slow-storage-path`](recovery-slow-storage-path.md) | A root whose own path to storage crawls keeps the lead |
| fixed | [`leads-root-fails-some-files`](leads-root-fails-some-files.md) | A root whose client fails one file keeps the lead |
| fixed | [`leads-hung-storage-blocks-other`](leads-hung-storage-blocks-other.md) | One hung file system gives EIO for files on another, which is well |
| fixed | [`leads-bad-directory-refuses-job`](leads-bad-directory-refuses-job.md) | One directory that gives EIO in `--path` input refuses a large job that never reads it |
| fixed | [`recovery-slow-root-link`](recovery-slow-root-link.md) | A slow link on the root gives healthy nodes `EIO`: in a job of 3 the root seldom steps back |
| fixed | [`recovery-slow-keeper`](recovery-slow-keeper.md) | One keeper with a slow link gives other nodes `EIO` in the second epoch |
| fixed | [`recovery-one-dead-link`](recovery-one-dead-link.md) | One dead link between the head of a stripe and the root gives that node `EIO` |
| fixed | [`core2-short-copies-never-mended`](core2-short-copies-never-mended.md) | Items that missed their second copy while links were uneven never got it |
| fixed | [`review-log-on-stalled-storage`](review-log-on-stalled-storage.md) | A read hung for as long as storage stalled, if the job's standard error was a file there |
| fixed | [`review-log-blocks-handover`](review-log-blocks-handover.md) | A root whose mount hung never handed over, if its log was on that mount |
| fixed | [`scale-silent-rack-stalls-root`](scale-silent-rack-stalls-root.md) | When a rack went silent, the root stopped fetching for seconds at a time |
| fixed | [`scale-one-dead-node-third-pass`](scale-one-dead-node-third-pass.md) | One dead node made the third pass over a large input fail on every other node |
| fixed | [`head-hangs-or-dies-at-start`](head-hangs-or-dies-at-start.md) | A right job failed if a head's `ssh` hung, or if a head was lost while its hosts fetched the program |
| fixed | [`run-outwaits-down-hosts`](run-outwaits-down-hosts.md) | A run on a running cache had no verdict in time if a hundred hosts were down |
| fixed | [`cut-at-cancel-ends-cache-under-rank`](cut-at-cancel-ends-cache-under-rank.md) | If a rank's host was cut off as its job was cancelled, the other hosts left under it when it came back |
| fixed | [`scale-9600-silent-idle-hosts-fail-job`](scale-9600-silent-idle-hosts-fail-job.md) | 257 silent hosts failed a right job, though they had never had a rank |
| fixed | [`late_hung_front`](late_hung_front.md) | A read that had waited 20 s when its front hung ended at 36 s |
| fixed | [`one_flaky_node`](one_flaky_node.md) | One node of eight rebooted four times, and files gave `EIO` for good |
| fixed | [`campaign`](campaign.md) | Files gave `EIO` for good while roots were struck |
| fixed | [`full_shm`](full_shm.md) | A second with `/dev/shm` full spent a listing's three fetches |
| fixed | [`killed_cache_stalled_disk`](killed_cache_stalled_disk.md) | The front stayed on the link of a cache process that a stalled disk kept from ending |
| fixed | [`one-bad-node`](one-bad-node.md) | One full `/tmp` of eight stopped the start under Slurm |
| fixed | [`recovery-root-without-mount`](recovery-root-without-mount-first.md) | One node that starts without its storage mount ruins the whole job once it is the root, and Python runs other code |
| fixed | [`recovery-remounted-root`](recovery-remounted-root.md) | After the root's hung mount was replaced, every node got `EIO` |
| fixed | [`recovery-standbys-without-storage`](recovery-standbys-without-storage.md) | The root handed over only to its two standbys, so three failed mounts stopped a job of any size |
| fixed | [`recovery-half-down-handover`](recovery-half-down-handover.md) | With half of the nodes down, a short hang of the root's mount left the job with no root for good |
| fixed | [`recovery-no-port-stale-root`](recovery-no-port-stale-root.md) | A node that could not be dialled never heard of a new root |
| fixed | [`recovery-quick-restart`](recovery-quick-restart.md) | A node that was restarted at once lost its port to its own dying cache process |
| fixed | [`recovery-ready-before-admitted`](recovery-ready-before-admitted.md) | A rebooted node said `ready` before it could vote, so a rolling restart ended the job |
| fixed | [`clients2-one-seed-stops-start`](clients2-one-seed-stops-start.md) | One bad host of three stopped the start, if it was the first |
| fixed | [`clients2-untried-network-is-chosen`](clients2-untried-network-is-chosen.md) | The launch chose a fast network that a slow seed had never tried |
| fixed | [`core2-dead-disk-still-counted`](core2-dead-disk-still-counted.md) | Copies that a node had lost with its disk were never made again |
| fixed | [`operator2-own-snapshot-taken-for-memory`](operator2-own-snapshot-taken-for-memory.md) | A job's own snapshot was refused for good after a short stall, if it was also a centre's |
| fixed | [`operator2-stalled-memory-blocks-root`](operator2-stalled-memory-blocks-root.md) | A stalled home stopped the root from fetching any software, once one node had ended |
| fixed | [`operator2-trace-walks-excluded`](operator2-trace-walks-excluded.md) | Following a trace, every node asked storage about a directory that had since been excluded |
| fixed | [`populate-hangs`](populate-hangs.md) | `mmap` with `MAP_POPULATE` never returns if its file cannot be read |
| fixed | [`core3-clean-restart-beside-dead-node`](core3-clean-restart-beside-dead-node.md) | With one node of three lost, a clean restart of a second stops fetching for good |
| fixed | [`core3-outage-loses-mount-point`](core3-outage-loses-mount-point.md) | An outage across the first use of a mount lost that whole file system to the job |
| fixed | [`core3-ready-unadmitted-below-dead-relay`](core3-ready-unadmitted-below-dead-relay.md) | A rebooted node below a dead relay said `ready` with no vote |
| fixed | [`launch-lost-replies`](launch-lost-replies.md) | The launch asks storage again without limit when its replies are lost |
| fixed | [`recovery3-read-outage-jams-hold`](recovery3-read-outage-jams-hold.md) | Failing reads spent all the fetches of a preload |
| limit | [`recovery3-read-outage-kills-file`](recovery3-read-outage-kills-file.md) | A file whose reads fail for 20 s, while its `stat` works, is lost to the job |
| fixed | [`recovery3-trial-spends-last-fetch`](recovery3-trial-spends-last-fetch.md) | A root's trial handover cost items their last fetch |
| fixed | [`steps3-populate-still-hangs`](steps3-populate-still-hangs.md) | `MAP_POPULATE` still hangs on a failing file in a process that `/proc` hides |
| fixed | [`hidden-reader-stays-stopped`](hidden-reader-stays-stopped.md) | A reader that `/proc` hides stayed stopped for ever, if the mount process died while testing it |
| fixed | [`frozen-first-wave-starts-all`](frozen-first-wave-starts-all.md) | If the first wave's node freezes, all other ranks start at once and can get `EIO` |
| fixed | [`watch3-short-outage-at-launch-kills-directory`](watch3-short-outage-at-launch-kills-directory.md) | Seven seconds of errors at the launch spent all the fetches of a directory |
| fixed | [`second3-dead-submount-refuses-job`](second3-dead-submount-refuses-job.md) | A dead mount within `--path` input refused a large job that never reads it |
| fixed | [`second3-one-item-blocks-handover`](second3-one-item-blocks-handover.md) | One item on its second fetch kept a root whose reads fail in the lead |
| fixed | [`last-fetch-holds-its-turn`](last-fetch-holds-its-turn.md) | Last fetches that were put off held up all other fetches, or waited past the deadline |
| fixed | [`failed-pages-exhaust-listing`](failed-pages-exhaust-listing.md) | Three short failures during a long listing lost it for the rest of the job |
| fixed | [`planner-ignores-max-fetches`](planner-ignores-max-fetches.md) | The launch took two fetches of an item, and its review a third, under `--max-fetches 2` |
| open | [`threads-share-mmap-lock`](threads-share-mmap-lock.md) | A read through `mmap` can pass 30 s in a program with many threads |
| fixed | [`core4-second-bad-client-keeps-lead`](core4-second-bad-client-keeps-lead.md) | An heir whose reads hang too keeps the lead for a minute |
| fixed | [`core4-last-fetch-pins-hung-root`](core4-last-fetch-pins-hung-root.md) | One read on its last fetch keeps a root whose reads hang in the lead |
| fixed | [`core4-trial-outlasts-deadline`](core4-trial-outlasts-deadline.md) | A late trial turned a stall of 14 s into `EIO` |
| fixed | [`watch4-hidden-reader-killed`](watch4-hidden-reader-killed.md) | A reader that `/proc` hides is killed for its 1,000th error |
| fixed | [`watch4-populate-hidepid`](watch4-populate-hidepid.md) | With `hidepid=2`, a populating call that `/proc` hides never ends |
| fixed | [`watch4-populate-many-ranks`](watch4-populate-many-ranks.md) | The populating calls of many ranks that `/proc` hides do not end in time |
| fixed | [`trial4-second-trial-outlasts-call`](trial4-second-trial-outlasts-call.md) | After two trials, a read of 8 MiB can wait twice, and end short |
| fixed | [`trial4-second-trial-stakes-last-fetch`](trial4-second-trial-stakes-last-fetch.md) | A stall of 12 s, and then 4 s of errors, lost a file for the rest of the job |
| fixed | [`trial4-slow-read-never-ends`](trial4-slow-read-never-ends.md) | A file that storage took 7 to 20 s to read gave `EIO` |
| open | [`starved-node-passes-deadline`](starved-node-passes-deadline.md) | On a node whose cores are starved, a read of overloaded storage can pass 30 s |
| fixed | [`errors-outlast-outage`](errors-outlast-outage.md) | Lookups in a directory could give `EIO` for a few seconds after storage was back |
| open | [`description-never-came`](description-never-came.md) | A launch failed because its second host never got the job's description |
| fixed | [`stress-slow-root-keeps-lead`](stress-slow-root-keeps-lead.md) | A root that was short of CPU kept the lead |
| fixed | [`final4-clean-restart-beside-frozen-node`](final4-clean-restart-beside-frozen-node.md) | With one node of three frozen, a clean restart of a second stops fetching |
| open | [`centre-killed-listener`](centre-killed-listener.md) | At a centre, some kills of a host's listener still fail a job, or go unnoticed |
| fixed | [`next-front-hangs-at-once`](next-front-hangs-at-once.md) | A read of stalled storage passes 30 s if its front dies, and the next hangs in its first second |
| fixed | [`suspension-between-two-looks`](suspension-between-two-looks.md) | A job that was suspended while a wait worked out its deadline got EIO at the thaw |

## 11. Smaller broken promises

| | case | bug |
|---|---|---|
| fixed | [`operator-snapshot-of-purged-tree`](operator-snapshot-of-purged-tree.md) | A snapshot could not be used once its tree's parent was gone too |
| fixed | [`operator-memories-outgrow-their-size`](operator-memories-outgrow-their-size.md) | Jobs that started together took memories past `TREECACHE_MEMORY_SIZE` |
| fixed | [`leads-clear-fails-under-jobs`](leads-clear-fails-under-jobs.md) | `memory --clear` failed while jobs ran |
| fixed | [`operator-nohup-save-dies`](operator-nohup-save-dies.md) | A save under `nohup` was given up at logout |
| fixed | [`clients-localhost-in-host-file`](clients-localhost-in-host-file.md) | A host file with "localhost" and other machines waited out the timeout |
| fixed | [`review-log-level-not-passed`](review-log-level-not-passed.md) | `TREECACHE_LOG` did nothing in a job of several hosts |
| fixed | [`reports-overlay-hides-device`](reports-overlay-hides-device.md) | A whiteout device in a snapshot was listed but not found |
| fixed | [`clients2-relay-takes-nodes-port`](clients2-relay-takes-nodes-port.md) | The relay took a port that the host file gave a node |
| fixed | [`late-host-loses-port`](late-host-loses-port.md) | A late host had no cache if another job held the usual port there |
| fixed | [`host-lines-and-bare-seconds`](host-lines-and-bare-seconds.md) | Grid Engine's host lines and `--deadline 60` were refused, and `n01-04` was silently one host |
| fixed | [`killed-run-leaves-news`](killed-run-leaves-news.md) | A killed `run` left a directory of news that nobody would ask for |
| fixed | [`plan-takes-tiny-cache`](plan-takes-tiny-cache.md) | `plan --cache-memory 1MiB` wrote a job that nodes refuse |
| fixed | [`save-reads-endless-order`](save-reads-endless-order.md) | `snapshot save --order /dev/zero` read without bound |
| fixed | [`memory-evicts-for-nothing`](memory-evicts-for-nothing.md) | A launch that could remember nothing evicted other memories first |
| fixed | [`proof4-relative-pythonpath-advice`](proof4-relative-pythonpath-advice.md) | The launch suggested a flag for a relative `PYTHONPATH` that did not cache it |
| fixed | [`launch4-child-holds-job`](launch4-child-holds-job.md) | A daemon that outlives its Slurm job holds the nodes for 30 s, and leaves dead mounts |
| fixed | [`last4-prefix-stays-temporary`](last4-prefix-stays-temporary.md) | After a step had left a child, each later `start` in that shell got a temporary prefix |
| fixed | [`flux-kills-lingering-agents`](flux-kills-lingering-agents.md) | If a Flux script did not call `stop`, hosts other than its own kept a dead mount |

## 12. Limits that the documents admit

| | case | bug |
|---|---|---|
| open | [`inplace_outage_other_code`](inplace_outage_other_code.md) | Half a second of errors above a tree in place runs other code, and the job can exit 0 |
| open | [`inplace_swap_race`](inplace_swap_race.md) | A tree in place is swapped, and ranks read its new bytes before they are killed |
| limit | [`mixed_versions`](mixed_versions.md) | Stores to pages that were dirty before the launch give a mixture |
| fixed | [`second-fetch-differs`](second-fetch-differs.md) | Bytes that the job had read could differ when they were fetched again |
| fixed | [`worker_outlives_node`](worker_outlives_node.md) | A rank's worker runs other code once all of its node's processes are killed |
| open | [`short_read`](short_read.md) | A read that fails part-way is short, for a process that has `TREECACHE_PLAIN_ERRORS=1` or that `/proc` hides |
| fixed | [`frozen_node`](frozen_node.md) | Ranks hang while all of their node's cache processes are frozen |
| limit | [`saved-path`](saved-path.md) | A script that a job installs names the prefix, and cannot start later |
| open | [`two-copies`](two-copies.md) | A library that is opened by both of its paths is loaded twice |
| open | [`userns`](userns.md) | With `--in-place`, `chgrp` fails, and a copy can silently open to another group |
| open | [`console-script-sees-unnoticed-edit`](console-script-sees-unnoticed-edit.md) | Where only the prefix serves an environment's snapshot, a rank's child runs code that was edited after the save |
| open | [`uncached-python-beside-job-kills-ranks`](uncached-python-beside-job-kills-ranks.md) | A `__pycache__` made outside the job kills it |
| open | [`new-conda-env-kills-running-job`](new-conda-env-kills-running-job.md) | `conda create` kills a running job, by adding hard links |
| fixed | [`lmdb-reader`](lmdb-reader.md) | Another reader's lock file fails a reader of LMDB |
| limit | [`epochs-over-large-input-fail`](epochs-over-large-input-fail.md) | A fourth pass over input that outgrows the caches fails |
| open | [`mpiio`](mpiio.md) | MPI-IO cannot make its side files beside input |
| open | [`frozen_node_v1`](frozen_node_v1.md) | Ranks hang while the freezer of cgroup v1 holds all of their node's cache processes, unless `fusectl` is mounted |
| fixed | [`parent-outlives-killed-child`](parent-outlives-killed-child.md) | When a node's ranks are killed, one can go on for a moment after its child |
| fixed | [`watch3-seventeenth-rank-unwatched`](watch3-seventeenth-rank-unwatched.md) | A rank that comes while a node has 16 watchers has none once those have ended |
| fixed | [`watch3-step-hangs-on-frozen-node`](watch3-step-hangs-on-frozen-node.md) | A step that starts on a frozen node waits for as long as the freeze |
| fixed | [`second3-wrapped-pids-child-killed-first`](second3-wrapped-pids-child-killed-first.md) | Once process IDs have wrapped, a script with dozens of children can run a line when its node's mount dies |
| fixed | [`step-beyond-most-watchers`](step-beyond-most-watchers.md) | A step that comes while a node has all the watchers that it allows has none once those have ended |
| fixed | [`v1-freeze-costs-idle-mount`](v1-freeze-costs-idle-mount.md) | A pause by the freezer of cgroup v1 costs a node its mount, though no rank waits |
| open | [`watch4-freeze-as-step-starts`](watch4-freeze-as-step-starts.md) | If a node freezes as a step starts, a rank can wait for the thaw |
| fixed | [`watch4-v1-second-step-hangs`](watch4-v1-second-step-hangs.md) | Under the freezer of cgroup v1, with a mount for each step, only one step's read ends |
| fixed | [`watch4-watchers-spend-descriptors`](watch4-watchers-spend-descriptors.md) | A task farm's watchers use up the front's open files, and ranks are refused |

## 13. Suspected, or known only from the journal

| | case | bug |
|---|---|---|
| open | [`killed-cache-loses-bind`](killed-cache-loses-bind.md) | A killed cache process costs its node's ranks their tree in place, on some FUSE storage |
| open | [`shell-ranks-starve-root`](shell-ranks-starve-root.md) | Shell ranks that work on slow storage flood it, and reads through the cache fail |
| refused | [`later-program-runs-live-code`](later-program-runs-live-code.md) | A later program on a launcher's line was checked against the first one's working directory, and so could load live code |
| fixed | [`unstartable-host-taken-for-down`](unstartable-host-taken-for-down.md) | A script exited 0 though a step had missed its file, on a host where treecache could start nothing |
| fixed | [`securing-crashes-on-snapshot`](securing-crashes-on-snapshot.md) | The root crashed two minutes into a job that had a snapshot |
| fixed | [`test-job-gets-other-nodes`](test-job-gets-other-nodes.md) | A test failed by chance, since Slurm gave its job other nodes than it meant |
| fixed | [`ssh-meets-ending-job`](ssh-meets-ending-job.md) | `ssh` to a node that was ending another job could find files missing under `/treecache`. |
| open | [`readlink-fails-with-changed-target`](../twelfth-independent-check.md#findings) | In an environment, `readlink` of an unchanged symlink gives `ESTALE` once its target has changed |
| fixed | [`last-hedge-hides-change`](../twelfth-independent-check.md#findings) | A changed file gave `EIO` and not `ESTALE`, when its last fetch was a hedge. |
| open | [`broken-mount-spends-fetches`](../twelfth-independent-check.md#findings) | A root with a broken mount can spend two fetches, so that one crash then costs a file. It was seen once, and has no script. |
| open | [`program-adds-working-directory`](program-adds-working-directory.md) | A program that itself adds the working directory to `sys.path` imports live code |
| limit | [`stored-path-leads-to-siblings-view`](stored-path-leads-to-siblings-view.md) | On a site's shared node, a stored path leads into another job's older view |
| open | [`flux-script-host-keeps-mount`](flux-kills-lingering-agents.md) | If a Flux script does not call `stop`, its own host keeps a dead mount. `TestACacheEndsWithFluxsScript` shows it on a real Flux. |
| open | [`down-hosts-delay-end`](walled-host-taken-for-down.md) | A script's end waits up to 10 s for every 512 hosts that are down |
| fixed | [`overloaded-errors-outlast-outage`](errors-outlast-outage.md) | After a long outage, a read of what had timed out gave `EIO` at once, until the root had caught up |
| open | [`shards-slow-to-pacing-floor`](shards-slow-to-pacing-floor.md) | Shards of small records are fetched one by one if the input outgrows the caches |
| fixed | [`changed-warning-ignores-clock`](changed-warning-ignores-clock.md) | The warning that a cached file had changed ignored storage's clock |
| fixed | [`memory-test-spans-a-rest`](memory-test-spans-a-rest.md) | A test of damaged memories failed now and then on a busy machine |
| fixed | [`memory2-dotdot-skips-snapshot-owner`](memory2-dotdot-skips-snapshot-owner.md) | A snapshot named with `..` skipped the check of who had made it |
| fixed | [`memory2-no-warning-by-shebang`](memory2-no-warning-by-shebang.md) | `--snapshot` gave no warning of an install in an environment that a script leads to |
| fixed | [`memory2-snapshot-fallback-lost`](memory2-snapshot-fallback-lost.md) | A snapshot that outgrew the caches gave `EIO` for unchanged files on an image or whole-second storage |
| fixed | [`save-inherits-from-stranger`](save-inherits-from-stranger.md) | A save took its readers from whatever snapshot its name led to |
| fixed | [`save-keeps-overwritten-file-empty`](save-keeps-overwritten-file-empty.md) | A file that was being overwritten was saved as empty |
| fixed | [`summary-test-spans-an-election`](summary-test-spans-an-election.md) | A test compared two surveys of a job across an election |
| fixed | [`slurm-step-test-kills-its-ranks`](slurm-step-test-kills-its-ranks.md) | A test killed its ranks' step along with the cache's, and failed in one run of twelve |
| fixed | [`only-root-test-counts-the-watch`](only-root-test-counts-the-watch.md) | A test took the watch on storage above a tree in place for a node's own reads |
| fixed | [`trials-are-never-forgotten`](trials-are-never-forgotten.md) | After four trials, every new root of a job had to lead for 9 minutes before it could give way |
| fixed | [`settled-during-the-launch`](settled-during-the-launch.md) | A file was remembered if it had settled only by the time that it was read |
| fixed | [`burst-missed-by-writers`](burst-missed-by-writers.md) | A stream that outran the disk was not always noticed, so a test failed now and then |

## Found at 3cbe8d6 and since

### The cache ends before its ranks, or never

| | case | bug |
|---|---|---|
| fixed | [`user-one-node-cancel-loses-checkpoint`](user-one-node-cancel-loses-checkpoint.md) | A cancelled job of one node lost its checkpoint |
| fixed | [`auto-cancel-loses-checkpoint`](auto-cancel-loses-checkpoint.md) | At a site, a rank that saved its work alone lost the other nodes |
| fixed | [`site-cancel-kills-cache-under-ranks`](site-cancel-kills-cache-under-ranks.md) | Slurm killed a site's cache under ranks that were saving their work |
| fixed | [`user-cancelled-job-holds-nodes`](user-cancelled-job-holds-nodes.md) | A cancelled job's cache held its nodes until `KillWait` |
| fixed | [`start-brief-cut-ends-cache-under-rank`](start-brief-cut-ends-cache-under-rank.md) | A cut of 7 s ended the cache under a rank that had outlived its `run` |

### The site installation harms nodes, other jobs or storage

| | case | bug |
|---|---|---|
| fixed | [`site-job-end-drains-node`](site-job-end-drains-node.md) | A job that ended normally could leave its warmer unkillable, and Slurm drained the node |
| fixed | [`reports-taskprolog-fails-every-container`](reports-taskprolog-fails-every-container.md) | The site installation made every container step fail |
| fixed | [`site-view-writable-through-top-link`](site-view-writable-through-top-link.md) | `/treecache/scratch` was writable where `/scratch` is a symlink into storage |
| limit | [`view-write-gets-through`](view-write-gets-through.md) | A write that beats the view service succeeds under `/treecache`, and keeps that one mount writable while its file is open |
| fixed | [`reports-removal-by-manual-drains-nodes`](reports-removal-by-manual-drains-nodes.md) | Taking the lines out of `slurm.conf` made the next job drain its nodes |
| fixed | [`site-cover-hides-epilog-drains-node`](site-cover-hides-epilog-drains-node.md) | A directory in place could hide the centre's Epilog from root, which drained the job's nodes |
| fixed | [`site-long-mount-path-drains-node`](site-long-mount-path-drains-node.md) | Any user could drain a node with a mount at a path of over 64 KB |
| open | [`reports-health-check-finds-rogue-listener`](reports-health-check-finds-rogue-listener.md) | Node Health Check's lineage check calls the site's listener a rogue process |
| fixed | [`site-record-written-into-own-cover`](site-record-written-into-own-cover.md) | A job wrote its record into its own cover, and lost it |

### Another user's program runs, or private data leaks

| | case | bug |
|---|---|---|
| fixed | [`saved-prefix-path-runs-strangers-program`](saved-prefix-path-runs-strangers-program.md) | A path that a job saved ran another user's program in the next job |
| fixed | [`later-job-keeps-removed-paths`](later-job-keeps-removed-paths.md) | A job submitted by `/usr/bin/sbatch` ran another user's program from its `PATH` |
| fixed | [`unseen-leftover-runs-strangers-program`](unseen-leftover-runs-strangers-program.md) | A rank's leftover child ran another user's programs from the removed prefix |
| fixed | [`lost-host-step-runs-strangers-program`](lost-host-step-runs-strangers-program.md) | After a reboot, a task farm's next task ran another user's program in place of the wrapper |
| fixed | [`tools-save-in-site-job-ignores-acl`](tools-save-in-site-job-ignores-acl.md) | A shared save of a directory in place published files that an ACL kept private |
| fixed | [`userns-hides-directory-owner`](userns-hides-directory-owner.md) | In a user namespace, `--tmp-dir` could be a directory that a stranger had made |
| fixed | [`stranger-remakes-snapshot-directory`](stranger-remakes-snapshot-directory.md) | After a purge, a job ran the snapshot of a stranger who had made its directory again |
| fixed | [`piped-job-file-unchecked`](piped-job-file-unchecked.md) | A node that read its job from a pipe joined a colleague's job |
| fixed | [`stranger-stops-launch`](stranger-stops-launch.md) | Another user's empty directory on one node stopped every launch |
| fixed | [`memory-stores-linked-or-preloaded-input`](memory-stores-linked-or-preloaded-input.md) | Linked or preloaded input was copied into the launch memory |
| fixed | [`truth-public-false-stays-public`](truth-public-false-stays-public.md) | `snapshot save --public=false` published the new version all the same |
| fixed | [`version-names-visible`](version-names-visible.md) | After one save with `--group`, anybody could list all versions |

### Saved work is lost

| | case | bug |
|---|---|---|
| fixed | [`tools-advised-line-drops-dry-run`](tools-advised-line-drops-dry-run.md) | An advised line lost the program's own `--dry-run` |
| fixed | [`partial-purge-replaces-snapshot`](partial-purge-replaces-snapshot.md) | A nearly purged tree replaced its snapshot |
| fixed | [`tools-save-by-site-prefix-unusable`](tools-save-by-site-prefix-unusable.md) | No job could start from a snapshot saved by way of `/treecache` |
| fixed | [`prune-removes-version-behind-down-link`](prune-removes-version-behind-down-link.md) | `prune` removed a version whose link passed through storage that was down |
| fixed | [`prune-misses-passing-link`](prune-misses-passing-link.md) | `prune` removed a version that a second link had just left |
| fixed | [`tools-prune-takes-months-for-minutes`](tools-prune-takes-months-for-minutes.md) | `--older-than 6M` was read as six minutes |
| fixed | [`first-two-saves-miss-each-other`](first-two-saves-miss-each-other.md) | A slow first save undid a later one |
| fixed | [`memory-probe-takes-quota`](memory-probe-takes-quota.md) | A launch memory's probe takes nearly all of a quota for an instant |
| open | [`cp-destroys-current-version`](cp-destroys-current-version.md) | The superuser's `cp backup FILE` overwrites the current version |
| fixed | [`tools-restore-then-save-locks-out-group`](tools-restore-then-save-locks-out-group.md) | A save after FILE was removed made a shared snapshot private |

### The exit status is wrong

| | case | bug |
|---|---|---|
| fixed | [`auto-advised-start-hides-errors`](auto-advised-start-hides-errors.md) | After `treecache start` at a site, errors no longer ended the job |
| fixed | [`start-step-on-other-node-exits-0`](start-step-on-other-node-exits-0.md) | After `start`, a `run` on another node exited 0 after its rank's error |
| fixed | [`auto-leftover-error-outruns-cancel`](auto-leftover-error-outruns-cancel.md) | A cache that outlived its `run` gave the error before it cancelled the job |
| fixed | [`auto-signalled-run-hides-later-errors`](auto-signalled-run-hides-later-errors.md) | After a `run` was ended by a signal, its cache's errors ended nothing |
| fixed | [`leftover-ranks-errors-exit-0`](leftover-ranks-errors-exit-0.md) | A job could exit 0 after a rank that outlived its `run` had an error |
| fixed | [`front-lazy-unmount-exits-0`](front-lazy-unmount-exits-0.md) | A lazy unmount under ranks went unnoticed |
| fixed | [`start-step-exits-0-after-lost-mount`](start-step-exits-0-after-lost-mount.md) | After `start`, a `run` whose node lost its supervisor exited 0 |
| fixed | [`unreachable-host-error-exits-0`](unreachable-host-error-exits-0.md) | A worker on a host that was cut off got `EIO`, and `run` exited 0 |
| fixed | [`auto-paused-listener-hides-error`](auto-paused-listener-hides-error.md) | With a listener paused, a rank's error went unheard |
| fixed | [`front-paused-mount-forgets-error`](front-paused-mount-forgets-error.md) | A pause of the mount process made it forget an error |
| fixed | [`front-step-pid-namespace-error-exits-0`](front-step-pid-namespace-error-exits-0.md) | A failed read was not counted in a step with its own PID namespace |
| fixed | [`hidden-process-runs-other-code`](hidden-process-runs-other-code.md) | A rank whose program cannot be read ran the next match on `PATH` |
| fixed | [`late-sys-path-loads-wrong-module`](late-sys-path-loads-wrong-module.md) | After a `chmod` of a directory added to `sys.path`, a rank imported another module |
| open | [`salloc-exits-0-after-cache-ends-job`](salloc-exits-0-after-cache-ends-job.md) | `salloc` exits 0 after the cache has ended its job, if its script ignores a failed step |
| fixed | [`auto-hetjob-killed-with-no-reason`](auto-hetjob-killed-with-no-reason.md) | An error in a later component killed a heterogeneous job with no reason given |
| fixed | [`history-paused-front-fails-plain-errors-job`](history-paused-front-fails-plain-errors-job.md) | A pause of the mount process failed a job with `TREECACHE_PLAIN_ERRORS=1` |
| fixed | [`start-idle-host-disk-fails-job`](start-idle-host-disk-fails-job.md) | A node that could not delete its directory failed a right job |
| fixed | [`start-idle-host-storage-fails-job`](start-idle-host-storage-fails-job.md) | A failed storage client on a node with no rank failed a right job |

### A job sees two views, or the wrong one

| | case | bug |
|---|---|---|
| fixed | [`auto-second-run-runs-old-code`](auto-second-run-runs-old-code.md) | With an environment under `/treecache`, a second `run` ran old code |
| fixed | [`tools-site-env-on-path-skips-snapshot`](tools-site-env-on-path-skips-snapshot.md) | With `/treecache` on `PATH`, `run --snapshot` ran the live code |
| fixed | [`auto-view-changes-under-parallel-step`](auto-view-changes-under-parallel-step.md) | A step that began beside a `run` had its view changed when that ended |
| fixed | [`auto-child-with-own-variables-loses-view`](auto-child-with-own-variables-loses-view.md) | A rank's child with its own environment read a second view |
| fixed | [`auto-step-meets-half-returned-prefix`](auto-step-meets-half-returned-prefix.md) | A step that began as `/treecache` was given back got two views |
| fixed | [`auto-cut-off-node-keeps-old-view`](auto-cut-off-node-keeps-old-view.md) | A node that was cut off as a `run` ended kept its view alone |
| fixed | [`auto-brief-cut-drops-lasting-cache`](auto-brief-cut-drops-lasting-cache.md) | A cut of 7 s made one node drop a cache that was still going on |
| fixed | [`auto-killed-listener-changes-view`](auto-killed-listener-changes-view.md) | A killed listener made a running `start` give `/treecache` back |
| fixed | [`auto-cover-hides-other-launch`](auto-cover-hides-other-launch.md) | A site's cover hid another launch's directory in place |
| fixed | [`auto-ssh-run-has-second-view`](auto-ssh-run-has-second-view.md) | At a site, `ssh NODE treecache run` after `start` began a second cache |
| fixed | [`start-one-host-skips-snapshot`](start-one-host-skips-snapshot.md) | A node that could not serve a snapshot in place gave its ranks live storage |
| fixed | [`start-swept-launcher-gives-second-view`](start-swept-launcher-gives-second-view.md) | After `start` was killed and swept away, later steps began new caches |
| fixed | [`reports-cleaned-dir-starts-second-cache`](reports-cleaned-dir-starts-second-cache.md) | After `start`'s files were cleaned away, the next `run` began a second cache |
| fixed | [`exec-joins-earlier-job-briefly`](exec-joins-earlier-job-briefly.md) | A rank that came just before its node was served by the previous job's node |
| fixed | [`auto-idle-dead-node-blocks-cache`](auto-idle-dead-node-blocks-cache.md) | An idle node's dead cache kept the automatic cache from starting anywhere |

### /treecache shows something else than the manual says

| | case | bug |
|---|---|---|
| fixed | [`site-nomultithread-gets-no-cache`](site-nomultithread-gets-no-cache.md) | An `--exclusive` job with `--hint=nomultithread` silently got no cache |
| fixed | [`reports-site-in-place-rewrites-links`](reports-site-in-place-rewrites-links.md) | At a site, an absolute symlink in a directory in place gained the prefix |
| fixed | [`reports-container-loses-linked-input`](reports-container-loses-linked-input.md) | At a site, the Apptainer recipe lost input that is an absolute symlink |
| refused | [`site-cache-lacks-jobs-groups`](site-cache-lacks-jobs-groups.md) | A job is ended if its site's cache lacks the group that lets it read a file |
| open | [`site-cache-started-by-ssh-lacks-group`](site-cache-started-by-ssh-lacks-group.md) | A site's cache that only `ssh` has started can lack a group of the job's later steps |
| fixed | [`site-partition-update-stacks-jobs`](site-partition-update-stacks-jobs.md) | Opening an exclusive partition by `scontrol update` let one job mount over another's `/treecache` |
| fixed | [`site-view-restart-cuts-off-shared-job`](site-view-restart-cuts-off-shared-job.md) | A restart of the view cut jobs off from their working directory |
| fixed | [`reports-preempted-job-loses-its-directory`](reports-preempted-job-loses-its-directory.md) | A preempted job lost its working directory under `/treecache` |
| open | [`reports-storage-unmounts-under-view`](reports-storage-unmounts-under-view.md) | A job's use of `/treecache/projects` did not keep `/projects` mounted |
| fixed | [`reports-linked-tmp-runs-step-there`](reports-linked-tmp-runs-step-there.md) | Where `/tmp` is a symlink, a step from a cached directory ran there and exited 0 |

### A process misses the cache, or the launch changes the job

| | case | bug |
|---|---|---|
| refused | [`user-private-tmp-plain-srun-finds-no-input`](user-private-tmp-plain-srun-finds-no-input.md) | Where each step has its own mount namespace, a process that is not wrapped finds nothing under the prefix, and the job exits 0 |
| open | [`rank-srun-private-tmp-finds-no-input`](rank-srun-private-tmp-finds-no-input.md) | Where each step has its own mount namespace, a rank's own plain `srun` finds no input, and the job exits 0 |
| refused | [`marked-script-on-login-node-finds-no-input`](marked-script-on-login-node-finds-no-input.md) | A script whose line has `{treecache-exec}` finds no input on a login node, and the job exits 0 |
| fixed | [`start-with-mistyped-flag-goes-on`](start-with-mistyped-flag-goes-on.md) | A script goes on with no cache after `treecache start` has refused a mistyped flag |
| refused | [`exclude-with-start-does-nothing`](exclude-with-start-does-nothing.md) | `start --exclude DIR` is accepted, and a step that names DIR by the prefix still gets the cache |
| fixed | [`noatime-login-finds-no-input`](noatime-login-finds-no-input.md) | With `/tmp` mounted `noatime`, a script under `salloc` finds no input under the prefix, and the job exits 0 |
| fixed | [`tools-symlinked-path-skips-snapshot`](tools-symlinked-path-skips-snapshot.md) | Where a snapshot is served only by the prefix, paths that reach it through a symlink (such as `/scratch`) read live storage, with exit 0 |
| fixed | [`user-exclude-ignored`](user-exclude-ignored.md) | `--exclude DIR` is accepted and does nothing if DIR is beside the code, or is a symlink in a directory that was reached by a symlink |
| fixed | [`user-open-mpi-5-workers-read-live`](user-open-mpi-5-workers-read-live.md) | Under Open MPI 5, the workers of `MPI_Comm_spawn` read live storage for a directory in place, while their driver reads the cache |
| limit | [`ssh-ranks-read-live-in-place`](ssh-ranks-read-live-in-place.md) | With `--in-place`, a worker that a rank starts by `ssh` reads newer bytes than the rank, and the job exits 0 |
| refused | [`user-added-overlap-loses-gpus`](user-added-overlap-loses-gpus.md) | The `--overlap` that `treecache run` adds takes GPUs away from the ranks |
| fixed | [`review-env-before-srun-changes-rank-count`](review-env-before-srun-changes-rank-count.md) | From Slurm 24.05, `treecache run -- env ... srun` starts the wrong number of ranks, or waits for ever, if `env` sets or removes one of srun's variables |
| fixed | [`unlisted-scheduler-finds-no-files`](unlisted-scheduler-finds-no-files.md) | Under a scheduler that treecache does not know, ranks on other hosts find no input, and `run` says that the cache was used and exits 0 |
| fixed | [`slurm-path-search-differs`](slurm-path-search-differs.md) | `srun bin/solver` runs another program under treecache than without it |
| fixed | [`user-editable-package-loses-git`](user-editable-package-loses-git.md) | With `--software .`, a package from `pip install -e` no longer finds its git repository, so the job records no commit |
| fixed | [`front-locks-not-shared-on-node`](front-locks-not-shared-on-node.md) | Two processes of one node both get an exclusive lock on the same cached file |

### An NFS client's cache is taken for storage

| | case | bug |
|---|---|---|
| fixed | [`truth-repointed-link-reads-live`](truth-repointed-link-reads-live.md) | On NFS, `--in-place` of a symlink that had just been repointed covered the old target |
| fixed | [`truth-rebuilt-tree-kills-next-job`](truth-rebuilt-tree-kills-next-job.md) | On NFS, a directory that was rebuilt just before the launch lost its cover on other nodes |
| fixed | [`truth-linked-directory-runs-old-snapshot`](truth-linked-directory-runs-old-snapshot.md) | On NFS, a launch just after a save ran the version before, if a symlink led to the snapshot's directory |
| fixed | [`truth-softerr-outage-serves-old-file`](truth-softerr-outage-serves-old-file.md) | On NFS 3 with `softerr`, an outage made the launch memory serve a rewritten file |
| fixed | [`truth-new-root-refuses-unchanged-files`](truth-new-root-refuses-unchanged-files.md) | On NFS, a new root gave `ESTALE` for a file that was replaced before the job |
| fixed | [`truth-first-save-is-not-found`](truth-first-save-is-not-found.md) | On NFS, a launch straight after a first save was refused with "no such file or directory" |

### A change passes the proof

| | case | bug |
|---|---|---|
| fixed | [`memory-swapped-clone-mixes`](memory-swapped-clone-mixes.md) | An environment that was replaced during the job by a Btrfs snapshot of itself gave a mixture of both |
| fixed | [`memory-rollback-poisons-memory`](memory-rollback-poisons-memory.md) | A directory that was swapped and put back during a read gave the other version's bytes, which the launch memory kept |
| fixed | [`truth-rollback-spoils-save`](truth-rollback-spoils-save.md) | A directory that was swapped and put back during a save gave a confirmed snapshot with the other version's bytes |
| fixed | [`memory-shared-check-serves-other-tree`](memory-shared-check-serves-other-tree.md) | With `--packs-dir`, a launch ran old code because an older job vouched for a file in a replaced tree |
| fixed | [`truth-mapped-edit-stays-stale`](truth-mapped-edit-stays-stale.md) | A finished edit through `mmap` on tmpfs was never seen by the launch memory, a save or `diff` |
| fixed | [`partial-truncation-served`](partial-truncation-served.md) | A file that was being cut to half its size was served at the new size |
| limit | [`brief-outage-becomes-missing`](brief-outage-becomes-missing.md) | Outages of milliseconds behind a file server leave files "not found" for the rest of the job |
| fixed | [`closed-directory-change-unseen`](closed-directory-change-unseen.md) | A job from a snapshot reads a new file from a closed directory, if storage's clock lags and cannot be read |
| limit | [`piece-differs-from-chunk`](piece-differs-from-chunk.md) | Two nodes read different bytes of a file that a writer has had mapped on an exported tmpfs for over two minutes |
| open | [`server-keeps-attributes-mixes`](server-keeps-attributes-mixes.md) | On a server of an unknown type that answers a forced stat from its own cache, a rank reads old and new bytes; the known types are refused |
| open | [`unseen-writeback-fuse-mixes`](unseen-writeback-fuse-mixes.md) | On FUSE storage with the write-back cache where the user cannot write, a rank reads old and new bytes |
| fixed | [`exported-image-served-stale`](exported-image-served-stale.md) | A launch memory served old bytes from an exported EROFS image that was rebuilt |
| fixed | [`nfs-in-nfs-mounted-mid-job`](nfs-in-nfs-mounted-mid-job.md) | NFS that was mounted by hand inside NFS during the job was served |
| refused | [`union-branch-change-unseen`](union-branch-change-unseen.md) | On mergerfs, a file that was removed from the second branch during the job was missing from the listing |
| limit | [`failed-automount-reads-as-missing`](failed-automount-reads-as-missing.md) | One failed automount of an export named `lib` leaves its files "not found" |
| limit | [`hidden-name-is-missing`](hidden-name-is-missing.md) | A directory that storage hides from listings is "not found" unless it has one of seven names |
| limit | [`directory-shows-later-attributes`](directory-shows-later-attributes.md) | A directory that gains a subdirectory during the job shows its new time and link count, with exit 0 |

### A denial is mishandled

| | case | bug |
|---|---|---|
| fixed | [`front-acl-denial-passes-access`](front-acl-denial-passes-access.md) | A file that an ACL denied passed `access` and `open`, and a search of `PATH` that met it was killed |
| fixed | [`front-denied-populate-hangs`](front-denied-populate-hangs.md) | `MAP_POPULATE` of a file that an ACL denied spun for ever |
| fixed | [`history-brief-denial-breaks-small-files`](history-brief-denial-breaks-small-files.md) | A wrong denial of one second left small files giving `EIO`, and let storage serve them 4 times |
| fixed | [`memory-serves-file-that-acl-denies`](memory-serves-file-that-acl-denies.md) | After a user left a group, a launch still read a file from the memory that its ACL denied them |
| fixed | [`memory-preload-refused-for-private-file`](memory-preload-refused-for-private-file.md) | `--preload` was refused as too large if the directory had an unreadable file of a few MiB |

### A large or busy job fails

| | case | bug |
|---|---|---|
| fixed | [`start-hosts-stampede-seeds`](start-hosts-stampede-seeds.md) | If one level of the start's tree takes over a second, the hosts below it crowd onto the seeds, transfers are cut off and begun again, and a healthy launch fails |
| fixed | [`scale-roll-call-never-ends`](scale-roll-call-never-ends.md) | If each Slurm step had a task that was 2 s late, the cache never started |
| fixed | [`scale-cut-between-two-racks-fails-job`](scale-cut-between-two-racks-fails-job.md) | A lost link between two racks gives EIO on nearly all nodes, even those of a third rack that can reach every node |
| fixed | [`scale-rack-lost-in-preload-fails-reads`](scale-rack-lost-in-preload-fails-reads.md) | If a rack crashes during a `--path` preload, ranks are let go as if nothing was lost, and get EIO on healthy nodes |
| fixed | [`review-small-files-starve-large-read`](review-small-files-starve-large-read.md) | While some hundreds of readers keep reading small files, a read of any file over 1 MiB never gets its turn at storage, and gives EIO |
| fixed | [`review-hung-prefetches-block-healthy-files`](review-hung-prefetches-block-healthy-files.md) | Once 64 prefetches hang on files that no rank wants, the root fetches nothing more from that file system, and healthy files give EIO |
| open | [`directories-never-freed`](directories-never-freed.md) | The root node keeps some hundreds of bytes for each live sample with a directory of its own, for good, so millions can run the job out of RAM |
| fixed | [`review-storage-calls-exceeded`](review-storage-calls-exceeded.md) | The root makes more calls at once than `--storage-calls` allows |

### Input runs out of fetches

| | case | bug |
|---|---|---|
| fixed | [`input-shuffled-epochs-lose-input-that-fits`](input-shuffled-epochs-lose-input-that-fits.md) | Shuffled epochs over input that fits the caches use up its fetches, and then give EIO |
| fixed | [`history-shuffled-epochs-fail-though-input-fits`](history-shuffled-epochs-fail-though-input-fits.md) | Shuffled epochs over input that fits in half of the caches give EIO by the second to fourth epoch, with no fault |
| fixed | [`input-mid-size-files-that-fit-are-lost`](input-mid-size-files-that-fit-are-lost.md) | Files of a few hundred KB that fit the caches lose their only copies, and give EIO in a later epoch |
| fixed | [`history-small-caches-lose-midsize-files`](history-small-caches-lose-midsize-files.md) | Files of 600 kB that took 55% of small caches were fetched again |
| fixed | [`memory-snapshot-chunks-crowd-out-input`](memory-snapshot-chunks-crowd-out-input.md) | A centre's snapshot makes a job fail with `EIO` on its input, though all that the job reads takes 40% of its caches |
| fixed | [`input-one-shuffled-pass-of-large-records-fails`](input-one-shuffled-pass-of-large-records-fails.md) | A single shuffled pass by `pread` over records of just over 1 MiB gives EIO |
| fixed | [`history-one-mapped-shuffled-pass-fails`](history-one-mapped-shuffled-pass-fails.md) | One shuffled pass through `mmap` over input that outgrows the caches kills the ranks with SIGBUS, with no fault |
| fixed | [`input-one-pass-by-columns-fails`](input-one-pass-by-columns-fails.md) | One pass over large input, column by column, gives EIO |
| fixed | [`history-one-strided-pass-fails`](history-one-strided-pass-fails.md) | One strided pass over input that outgrows the caches gives EIO half way, with no fault |
| open | [`input-new-root-leaves-readers-behind`](input-new-root-leaves-readers-behind.md) | One kill of the root node's cache process makes a first pass in order over large input give EIO |
| fixed | [`input-uneven-caches-fail-one-pass`](input-uneven-caches-fail-one-pass.md) | If the first host's cache is larger than the others', one pass in order over large input gives EIO |
| fixed | [`input-uneven-caches-refuse-preload`](input-uneven-caches-refuse-preload.md) | If the first host's cache is smaller than the others', a `--preload` that fits is refused |
| fixed | [`input-full-disks-fail-one-pass`](input-full-disks-fail-one-pass.md) | When the job fills its nodes' local disks, one pass in order over the input gives EIO |
| fixed | [`front-hard-links-share-fetch-limit`](front-hard-links-share-fetch-limit.md) | A single pass over large input fails with `EIO` if a file has four hard links in it |
| fixed | [`input-second-shuffled-pass-fails`](input-second-shuffled-pass-fails.md) | The second shuffled pass over large input fails, though the launch says that three are allowed |
| fixed | [`history-second-shuffled-pass-fails`](history-second-shuffled-pass-fails.md) | With small caches, the root stood still in a second shuffled pass |
| open | [`input-third-pass-leaves-slow-node-behind`](input-third-pass-leaves-slow-node-behind.md) | In the third pass over large input, nodes that read a little slower get EIO |
| open | [`input-slow-link-in-last-pass-stalls-job`](input-slow-link-in-last-pass-stalls-job.md) | In the last allowed pass, one standby with a slow link stalls the whole job, and healthy nodes get EIO |
| fixed | [`late-reader-loses-last-fetch`](late-reader-loses-last-fetch.md) | In a third pass, a rank that reads all files' headers before their bodies gets `EIO` for many of them, with no fault |

### Recovery fails

| | case | bug |
|---|---|---|
| fixed | [`history-bad-root-spends-last-fetch`](history-bad-root-spends-last-fetch.md) | A root whose own reads fail spends all three fetches of what it reads ahead, so one bad client costs every node the file for good |
| fixed | [`history-denied-root-keeps-lead`](history-denied-root-keeps-lead.md) | A root that alone is denied its reads keeps the lead though hedge after hedge succeeds, so ranks on healthy nodes get EIO |
| fixed | [`history-broken-root-stays-on-busy-storage`](history-broken-root-stays-on-busy-storage.md) | On storage that takes over half a second for a call, a root whose own mount has failed never hands over, and healthy nodes get EIO |
| fixed | [`review-dead-unused-mount-stops-handover`](review-dead-unused-mount-stops-handover.md) | While an unused file system on `PATH` is down, the root never hands over or hedges, so its own bad mount gives EIO on every node |
| fixed | [`remounted-root-calls-stay-stuck`](remounted-root-calls-stay-stuck.md) | A name whose lookup met a hung mount kept giving `EIO` after storage was mounted afresh |
| fixed | [`history-survivors-miss-each-others-copies`](history-survivors-miss-each-others-copies.md) | With most nodes down, a rank gets EIO for files that a node beside it has cached |
| fixed | [`wiped-nodes-forget-ledger`](wiped-nodes-forget-ledger.md) | If the job file's directory cannot be reached, nodes that are wiped and restarted fetch the same file again without limit |
| fixed | [`rebooted-nodes-never-refuse`](rebooted-nodes-never-refuse.md) | After all nodes reboot, only some say "plan a new job", and the others wait with no end |

### A call is late, or a mount is lost

| | case | bug |
|---|---|---|
| fixed | [`front-sendfile-passes-deadline`](front-sendfile-passes-deadline.md) | On slow storage, one `sendfile`, `preadv2` or populating `mmap` of 8 MiB took up to 70 s |
| fixed | [`front-advised-reads-pass-deadline`](front-advised-reads-pass-deadline.md) | While storage stalled, a small read took 48 s if other ranks had announced many reads |
| fixed | [`front-suspension-fails-read`](front-suspension-fails-read.md) | A job that was suspended while its mount served cached data got a failed read on resume |
| fixed | [`tools-data-snapshot-mount-not-replaced`](tools-data-snapshot-mount-not-replaced.md) | With a snapshot that outgrew the caches, a killed mount process could not be replaced |
| fixed | [`front-cannot-be-replaced`](front-cannot-be-replaced.md) | A node that was cut off lost its mount for good if its mount process died meanwhile |
| fixed | [`dead-front-hung-supervisor-hangs`](dead-front-hung-supervisor-hangs.md) | With the mount process dead and the supervisor, lifeline and watcher frozen, a read never ended |
| open | `all-processes-frozen-hangs` | A rank in its own PID namespace has no watcher, so its read hangs while the cache's step is frozen |
| fixed | [`hard-link-waiter-passes-deadline`](hard-link-waiter-passes-deadline.md) | In place, a read that waited for ranks reading through another hard link took 40 s |
| fixed | [`front-death-passes-deadline`](front-death-passes-deadline.md) | A read of stalled storage took 32 s if three mount processes hung in turn |
| open | `large-read-gets-30s-per-8mib` | One `read` of 200 MiB from busy storage takes 75 s |

### A right job hangs or fails at its start

| | case | bug |
|---|---|---|
| fixed | [`auto-starters-outbid-each-other`](auto-starters-outbid-each-other.md) | On busy storage the automatic cache never started |
| fixed | [`site-slow-prolog-cancels-job`](site-slow-prolog-cancels-job.md) | A job was killed if the centre's prolog was slow on half of its nodes |
| fixed | [`auto-output-in-workdir-ends-job`](auto-output-in-workdir-ends-job.md) | The automatic cache killed a job for writing in its own working directory |
| fixed | [`user-sweep-log-directory-kills-ranks`](user-sweep-log-directory-kills-ranks.md) | In a sweep with `--software .`, tasks are killed at `import wandb`, because other tasks write their logs to `./wandb` |
| fixed | [`truth-stalled-home-hangs-launch`](truth-stalled-home-hangs-launch.md) | A stalled `$HOME` hangs a launch with `--software` that does not need it, even with `--no-remember`, and SIGTERM does not end it |
| fixed | [`memory-stalled-site-snapshot-hangs-launch`](memory-stalled-site-snapshot-hangs-launch.md) | A snapshot in `TREECACHE_SNAPSHOTS` on stalled storage hangs a launch that does not need it, and SIGTERM does not end that launch |
| fixed | [`first-rank-waits-for-stalled-disk`](first-rank-waits-for-stalled-disk.md) | While a node's own disk is stalled, its first rank whose program is a cached script does not start |
| fixed | [`reports-first-use-by-descriptor-fails`](reports-first-use-by-descriptor-fails.md) | A job failed if its first use of `/treecache` opened a top-level directory with `O_PATH` |
| open | [`first-use-in-unshare-ends-job`](first-use-in-unshare-ends-job.md) | A job whose first use of `/treecache` is inside `unshare -Urm` waits 20 s and is cancelled |
| fixed | [`reports-job-pid-namespace-cancels-job`](reports-job-pid-namespace-cancels-job.md) | Where each job has a PID namespace, every job that looked inside `/treecache` was cancelled |
| fixed | [`reports-stdin-under-prefix-fails-job`](reports-stdin-under-prefix-fails-job.md) | `sbatch --input=/treecache/...` failed the job with no output file and no message |
| fixed | [`auto-in-place-refuses-srun-files`](auto-in-place-refuses-srun-files.md) | At a site installation, `treecache run --in-place . -- srun` starts no rank if srun has a relative `-o` or `-i`, even one outside the cached directory |
| fixed | [`user-test-exec-refuses-salloc`](user-test-exec-refuses-salloc.md) | At a centre with `LaunchParameters=test_exec`, no rank starts under `salloc ... treecache run -- srun` |
| fixed | [`start-prolog-line-fails-report`](start-prolog-line-fails-report.md) | One line from a TaskProlog or ~/.bashrc makes `--report` fail a right job, and spoils the file of `--record` |
| fixed | [`site-clock-skew-cancels-every-job`](site-clock-skew-cancels-every-job.md) | `clock-skew = 10s` got every job that used `/treecache` cancelled |
| fixed | [`anchors-use-up-open-files`](anchors-use-up-open-files.md) | A user's other nodes keep a launch from starting, with "too many references: cannot splice" |

### A tool refuses right work, or reports wrongly

| | case | bug |
|---|---|---|
| fixed | [`tools-save-again-keeps-stale-version`](tools-save-again-keeps-stale-version.md) | "Save it again" did not mend `ESTALE` below a directory that the saver cannot read |
| fixed | [`tools-centre-storage-calls-refuses-save`](tools-centre-storage-calls-refuses-save.md) | A centre's default of `storage-calls` above 96 made every save and diff fail |
| fixed | [`tools-snapshot-program-not-found`](tools-snapshot-program-not-found.md) | `run --snapshot` exited 127 once the live environment had lost the program |
| fixed | [`tools-snapshot-of-absent-mount-unusable`](tools-snapshot-of-absent-mount-unusable.md) | A snapshot of a directory on the login node's disk could not start a job of several nodes |
| fixed | [`tools-report-says-served-after-new-mount`](tools-report-says-served-after-new-mount.md) | After a mount process was replaced, the report turned "served only PART" into `served: true` |
| fixed | [`tools-report-forgets-storage-load`](tools-report-forgets-storage-load.md) | After the root's cache process restarted, the report said that storage had served 0 B |
| fixed | [`tools-save-with-order-always-writes`](tools-save-with-order-always-writes.md) | With `--order`, every save of an unchanged tree wrote a new version |
| fixed | [`tools-save-changes-own-tree`](tools-save-changes-own-tree.md) | A save that read the clock in its own tree wrote a new version every time |
| fixed | [`memory-traces-outgrow-size`](memory-traces-outgrow-size.md) | Traces were not counted in `TREECACHE_MEMORY_SIZE` |
| fixed | [`stale-software-no-warning`](stale-software-no-warning.md) | A package that was upgraded in a snapshot's ninth environment ran in its old version with no warning |
| fixed | [`tools-doctor-shows-wrong-cache-size`](tools-doctor-shows-wrong-cache-size.md) | `doctor` showed the built-in cache size, and not the one that was set |
| fixed | [`centre-write-gives-eacces`](centre-write-gives-eacces.md) | At a site, opening a file of mode 444 for writing through the cache gave `EACCES` |

### The tests

| | case | bug |
|---|---|---|
| fixed | [`ci-needs-fuse3-first`](ci-needs-fuse3-first.md) | CI failed on a fresh machine |
| fixed | [`ci-save-times-out`](ci-save-times-out.md) | at a load of about 300, `TestRealSoftwareGivesTheSameResultsAsOnPlainDisk` gave up on a save that was making progress |

### Found later

| | case | bug |
|---|---|---|
| fixed | [`clients-env-chdir-runs-elsewhere`](clients-env-chdir-runs-elsewhere.md) | `treecache run -- env -C DIR srun ...` starts the ranks in another directory, where they read other input, and exits 0 |
| fixed | [`clients-next-job-inherits-on-storage`](clients-next-job-inherits-on-storage.md) | A job that a step submits after a `pip install` never caches that environment, though its launch says "cached" |
| fixed | [`clients-relative-mark-in-variable`](clients-relative-mark-in-variable.md) | A relative path after `{treecache}` in an exported variable is accepted, so ranks find no input and the job exits 0 |
| fixed | [`clients-second-program-left-uncached`](clients-second-program-left-uncached.md) | On a line with several programs, the second one's environment is read from storage by every node, and the report says that the cache served the job |
| fixed | [`clients-site-dead-helper-drains-node`](clients-site-dead-helper-drains-node.md) | With the site helper dead, an error made the cache kill itself half-way |
| fixed | [`clients-site-link-leads-to-other-view`](clients-site-link-leads-to-other-view.md) | A symlink to a `/treecache` path led a later `run` into an older view |
| fixed | [`clients-site-multi-prog-runs-in-tmp`](clients-site-multi-prog-runs-in-tmp.md) | A step with `--multi-prog` before `--chdir=/treecache/...` ran in `/tmp` |
| fixed | [`clients-site-paused-controller-loses-cancel`](clients-site-paused-controller-loses-cancel.md) | While `slurmctld` was away, only a node's first error ended its processes |
| fixed | [`clients-site-ssh-misses-cover`](clients-site-ssh-misses-cover.md) | With `job_container/tmpfs`, a worker that came by `ssh` missed a directory in place |
| fixed | [`clients-site-submitted-job-runs-old-code`](clients-site-submitted-job-runs-old-code.md) | A job that a rank submitted ran old code under its own `treecache run` |
| fixed | [`clients-start-hides-user-packages`](clients-start-hides-user-packages.md) | After `treecache start --software ENV`, later steps do not see a `pip install --user`, and silently run the environment's older package |
| fixed | [`clients-start-second-error-exits-0`](clients-start-second-error-exits-0.md) | After `start`, a second step of unwrapped ranks exited 0 after the same error |
| fixed | [`core-case-twin-miss-gives-estale`](core-case-twin-miss-gives-estale.md) | After an editor saved `Makefile`, the missing name `makefile` gave `ESTALE` |
| fixed | [`core-directory-replaced-by-link-gives-eio`](core-directory-replaced-by-link-gives-eio.md) | On FUSE, files below a directory that gave way to a symlink gave `EIO` after 10 s |
| fixed | [`core-earlier-calls-use-up-deadline`](core-earlier-calls-use-up-deadline.md) | On slow storage, a rank that went down a tree got `EIO` from a call that had waited only 3 s |
| fixed | [`core-huge-directory-one-lookup-at-a-time`](core-huge-directory-one-lookup-at-a-time.md) | On FUSE storage the root node looks up a huge directory's names one at a time, so 800 readers get EIO from idle storage that serves them all in a second |
| fixed | [`core-listing-above-mounts-omits-links`](core-listing-above-mounts-omits-links.md) | On several machines, the listing of a local directory above storage lacked its symlinks into storage |
| fixed | [`core-local-denial-is-kept`](core-local-denial-is-kept.md) | On a local disk, a wrong denial of one second lasted for the rest of the job |
| fixed | [`core-long-deadline-delays-retry`](core-long-deadline-delays-retry.md) | With a long `--deadline`, a storage error of one second stalled a read for minutes |
| fixed | [`core-long-walk-passes-deadline`](core-long-walk-passes-deadline.md) | On slow storage, one `execve` of a script, or one `open` of a path with `..`, passed the deadline |
| fixed | [`core-lookup-waits-for-long-listing`](core-lookup-waits-for-long-listing.md) | On storage that takes 150 ms for a call, opening one file in a directory of 30,000 gives EIO |
| fixed | [`core-one-hung-name-blocks-directory`](core-one-hung-name-blocks-directory.md) | On FUSE storage, one hung subdirectory that no rank names makes its healthy neighbours give EIO, and blocks the job's own output beside it |
| limit | [`hung-name-blocks-output`](hung-name-blocks-output.md) | On FUSE storage, a guess at a subdirectory that hangs blocks the job's own output beside it |
| fixed | [`core-prefetch-takes-only-fetch`](core-prefetch-takes-only-fetch.md) | With `--max-fetches 1`, read-ahead uses the only fetch of bytes that no rank has read, and their first read gives EIO |
| fixed | [`core-preload-on-full-disks-waits`](core-preload-on-full-disks-waits.md) | `--preload` onto nearly full disks fetches the input three times, and then holds the job and blames storage, instead of failing |
| fixed | [`core-repointed-local-link-mixes`](core-repointed-local-link-mixes.md) | On several machines, a local symlink that was repointed during the job led to the new release |
| fixed | [`core-spent-input-crowds-out-later-data`](core-spent-input-crowds-out-later-data.md) | After the three allowed passes over large input, a small test set that each node reads once gives EIO |
| fixed | [`core-stat-needs-content`](core-stat-needs-content.md) | `ls -l` gave `EIO` for a small file whose content was offline |
| fixed | [`core-two-hangs-kill-mount`](core-two-hangs-kill-mount.md) | If a node's cache process hung a few seconds after its mount process, the mount was lost |
| fixed | [`core-untyped-listing-stat-spends-fetches`](core-untyped-listing-stat-spends-fetches.md) | If listings had no file types, `du` on four nodes used up the input's fetches |
| fixed | [`names-emptied-tmp-changes-stable-prefix`](names-emptied-tmp-changes-stable-prefix.md) | On one machine, the stable prefix silently changes whenever /tmp is emptied |
| open | [`names-public-snapshot-refused`](names-public-snapshot-refused.md) | A --public snapshot below a sticky scratch is refused for users of other groups |
| fixed | [`names-spare-base-runs-strangers-program`](names-spare-base-runs-strangers-program.md) | A launch that sees a stranger's directory at its base starts its ranks, which run the stranger's program |
| fixed | [`site-one-node-misses-own-mount`](site-one-node-misses-own-mount.md) | A batch job of one node can no longer read its script's own mount through the cache |
| fixed | [`tools-changed-licensed-directory-looks-empty`](tools-changed-licensed-directory-looks-empty.md) | From a shared snapshot, a changed directory that an ACL opens gave `EACCES`, so the job found no input and exited 0 |
| fixed | [`tools-doctor-passes-fatal-site-conf`](tools-doctor-passes-fatal-site-conf.md) | `doctor` passed values of `packs-dir` and `interface` that got jobs cancelled |
| fixed | [`tools-prune-forgets-rollback`](tools-prune-forgets-rollback.md) | A `chgrp` hid a rollback from `prune` |
| fixed | [`tools-purged-data-set-refuses-path`](tools-purged-data-set-refuses-path.md) | Once a saved data set was purged, the job's line with `--path` was refused |
| fixed | [`tools-save-after-purged-version-locks-out-readers`](tools-save-after-purged-version-locks-out-readers.md) | A save after a purge or rename made a public snapshot private |
| fixed | [`tools-shared-save-drops-execute-right`](tools-shared-save-drops-execute-right.md) | A shared snapshot dropped a right to execute that an ACL gave, so the job ran the next program on `PATH` |
| fixed | [`tools-snapshot-link-keeps-savers-mounts`](tools-snapshot-link-keeps-savers-mounts.md) | A saved symlink to storage that the saver had not mounted never gained the prefix |
| fixed | [`tools-snapshot-link-reads-live`](tools-snapshot-link-reads-live.md) | With `--snapshot`, a path under the prefix that passed an absolute symlink read and wrote live storage |
| fixed | [`tools-snapshot-other-case-is-missing`](tools-snapshot-other-case-is-missing.md) | From a snapshot of storage that ignores case, a name in another case was "not found" |
| fixed | [`tools-status-job-ignores-remote-shell`](tools-status-job-ignores-remote-shell.md) | `status --job` ignores the centre's `remote-shell`, so it fails wherever plain `ssh` does not reach the nodes |
| fixed | [`tools-unchanged-save-skips-privacy-check`](tools-unchanged-save-skips-privacy-check.md) | An unchanged shared save skipped its check of rights |
| fixed | [`tools-unparsed-host-file-finds-no-files`](tools-unparsed-host-file-finds-no-files.md) | If the host file of LSF or a like scheduler does not parse, `run` caches on one host only; ranks elsewhere find no input, and the job exits 0 |
| fixed | [`tools-upgrade-gives-running-job-old-input`](tools-upgrade-gives-running-job-old-input.md) | After a site's upgrade, a running job's later `run` lost `/treecache` |
| fixed | [`verdict-background-run-takes-error`](verdict-background-run-takes-error.md) | An error in a background `run`'s workers did not fail the driver's `run` |
| limit | [`verdict-clean-environment-fails-other-runs`](verdict-clean-environment-fails-other-runs.md) | An error in a rank's child with its own environment fails every parallel `run` |
| fixed | [`verdict-far-script-run-misses-lost-mount`](verdict-far-script-run-misses-lost-mount.md) | After `start`, a script's `run` on another node missed a mount that was lost under its rank on a third |
| fixed | [`verdict-killed-reader-in-pipe-exits-0`](verdict-killed-reader-in-pipe-exits-0.md) | After `start` with no `stop`, a job whose shell ignored its killed reader exited 0 |
| refused | [`piped-job-file-with-no-home`](piped-job-file-with-no-home.md) | A host that does not share the user's home cannot tell whose job file comes through a pipe |
| limit | [`seen-prefix-runs-strangers-program`](seen-prefix-runs-strangers-program.md) | A user who has seen a prefix in use can make it on a machine that lacks the owner's directory |
| fixed | [`site-step-runs-briefly-in-tmp`](site-step-runs-briefly-in-tmp.md) | With no `TaskProlog`, a refused step could run for a moment in `/tmp`, and `sbatch --wait` exited 0 for a refused script |
| refused | [`userns-hides-given-directory`](userns-hides-given-directory.md) | In a user namespace, `--tmp-dir` may be a directory that root has given to another user |
| open | `stress-shrunk-job-loses-cache` | A job that gives up some of its nodes can lose its cache |
| open | [`step-zero-misses-signal`](step-zero-misses-signal.md) | `scancel --signal JOB.0` reaches the cache's step, and not the ranks |
| open | [`advised-pages-pass-deadline`](advised-pages-pass-deadline.md) | On a starved machine, while storage stalls, a read can take 32 s if other ranks have announced many thousands of single pages |
| fixed | [`chmod-above-snapshot-fails-job`](chmod-above-snapshot-fails-job.md) | On FUSE, a `chmod` above a snapshot's file failed the jobs that read it |
| fixed | [`copied-results-look-like-a-move`](copied-results-look-like-a-move.md) | On FUSE, `cp -a` of results into the working directory made the input there give `ESTALE` |
| open | [`copies-on-busy-storage-fail`](copies-on-busy-storage-fail.md) | Ranks that map their input from busy storage with `MAP_POPULATE` are killed, though they are making progress |
| fixed | [`core-exported-union-swap-mixes`](core-exported-union-swap-mixes.md) | Behind an export of mergerfs, a data set that was swapped gave a mixture of both versions |
| fixed | [`core-hard-link-takes-other-paths-error`](core-hard-link-takes-other-paths-error.md) | An unchanged file gives ESTALE because the directory of another hard link to it was renamed |
| fixed | [`listed-huge-directory-hides-name`](listed-huge-directory-hides-name.md) | Once a huge directory had been listed, a name that storage has and does not list was "not found" |
| fixed | [`clock-follows-link-to-stalled-storage`](clock-follows-link-to-stalled-storage.md) | With `~/.local` linked to stalled storage, recent files on healthy storage gave `ESTALE` |
| fixed | [`securing-outgrows-small-caches`](securing-outgrows-small-caches.md) | Securing fetched 32 MiB into caches that keep 27 |
| fixed | [`crowd-passes-late-listing`](crowd-passes-late-listing.md) | 800 readers of a directory whose listing takes 17 to 24 s got `EIO` |
| limit | [`core-listed-huge-directory-misses-cost`](core-listed-huge-directory-misses-cost.md) | Each missing name in a huge directory is asked of storage, though the node has its listing |
| fixed | [`core-long-name-is-skipped`](core-long-name-is-skipped.md) | A file whose name had over 255 bytes was listed but silently skipped |
| fixed | [`core-manifest-check-spends-fetches`](core-manifest-check-spends-fetches.md) | In a huge directory that ranks do not list, `stat` on four nodes uses up the input's fetches, and its first read fails |
| fixed | [`core-new-root-with-other-mounts-fails`](core-new-root-with-other-mounts-fails.md) | A new root node that mounted storage higher up gave `EIO` for unchanged files |
| open | [`core-other-address-drops-pins`](core-other-address-drops-pins.md) | If the planner mounts storage by another address than the nodes, one new file makes a directory of `--path` give ESTALE |
| fixed | [`core-other-mount-point-drops-clock-lag`](core-other-mount-point-drops-clock-lag.md) | If nodes mounted storage at another level than the planner, its clock's lag was dropped |
| refused | [`core-output-on-union-fails-subdirectories`](core-output-on-union-fails-subdirectories.md) | On mergerfs, a job's own output in its working directory makes unchanged subdirectories give ESTALE |
| fixed | [`core-refused-write-fails-job`](core-refused-write-fails-job.md) | In a changed directory, `mkdir`, `symlink` and `creat` gave `ESTALE` instead of `EROFS`, and failed a right job |
| fixed | [`core-stall-hides-cached-files`](core-stall-hides-cached-files.md) | While storage stalls under some hundreds of reads, files that healthy nodes have cached give EIO |
| fixed | [`core-stuck-reads-block-healthy-storage`](core-stuck-reads-block-healthy-storage.md) | While some hundreds of reads wait for one stalled file system, files on a healthy one give EIO |
| fixed | [`core-swap-then-new-name-mixes`](core-swap-then-new-name-mixes.md) | On FUSE, a huge directory that was swapped and then gained a name gave a mixture of both versions |
| fixed | [`core-versioned-sys-path-loads-wrong-module`](core-versioned-sys-path-loads-wrong-module.md) | A rank imported another module if what it had added to `sys.path` had a dot in its name |
| fixed | [`dot-on-path-refuses-srun-export`](dot-on-path-refuses-srun-export.md) | Since 1afbab37, srun build/solver is refused with . on PATH under sbatch --export=ALL,X=1 |
| refused | [`exclude-among-input-ignored`](exclude-among-input-ignored.md) | `--exclude` does nothing for a directory beside the code that also lies among input |
| fixed | [`exclude-hides-input-from-walk`](exclude-hides-input-from-walk.md) | Since 1afbab37, a walk of cached input passes over a directory of --exclude, and the job exits 0 |
| fixed | [`exclude-twice-by-link-stops-mount`](exclude-twice-by-link-stops-mount.md) | Since 1afbab37, the cache cannot start if one --exclude leads by a symlink into another |
| open | [`exec-joins-earlier-job-long-before-its-node`](exec-joins-earlier-job-long-before-its-node.md) | With one's own launcher, a rank that comes over 3 s before its node is served by the previous job's node |
| limit | [`exported-tmpfs-edit-stays-stale`](exported-tmpfs-edit-stays-stale.md) | A finished edit through `mmap` on an exported tmpfs is not seen by the launch memory, a save or `diff` |
| fixed | [`first-launch-changes-own-home`](first-launch-changes-own-home.md) | A user's first launch on whole nodes makes ~/.local/state after its view is fixed, and its own Python ranks are killed if the home is cached |
| fixed | [`first-local-launch-changes-own-home`](first-local-launch-changes-own-home.md) | Since bba17a02, a first launch on one machine changes ~/.local after its view is fixed, and its Python is killed |
| open | [`first-use-with-nofollow-fails`](first-use-with-nofollow-fails.md) | A job fails if its first use of `/treecache` opens a top-level directory with `O_PATH` and `O_NOFOLLOW` |
| fixed | [`handover-gate-runs-other-program`](handover-gate-runs-other-program.md) | While `/treecache` was given back, any name in a covered directory looked like a directory |
| fixed | [`handover-parallel-runs-keep-old-view`](handover-parallel-runs-keep-old-view.md) | After two runs side by side had ended, the next step read the first one's view |
| fixed | [`handover-vmstat-keeps-old-view`](handover-vmstat-keeps-old-view.md) | A `vmstat` that began after `start` kept its view after `stop` |
| fixed | [`hung-demands-block-healthy-files`](hung-demands-block-healthy-files.md) | Once 64 reads that ranks wait for hang together, healthy files of that file system give EIO |
| open | [`input-third-shuffled-pass-fails`](input-third-shuffled-pass-fails.md) | The third shuffled pass over large input can fail, though the launch says that three are allowed |
| open | [`input-lost-node-fails-later-pass`](input-lost-node-fails-later-pass.md) | A node that is lost in the second pass over large input makes reads fail on healthy nodes |
| fixed | [`link-in-place-reached-indirectly`](link-in-place-reached-indirectly.md) | An absolute symlink in a directory that is cached in place leads to live storage, if the way under the prefix is itself a symlink |
| fixed | [`link-to-output-gives-erofs`](link-to-output-gives-erofs.md) | A hard link from the prefix into output behind a symlink in place gave `EROFS`, and not `EXDEV` |
| fixed | [`lone-environment-no-warning`](lone-environment-no-warning.md) | In a snapshot of over a dozen environments at unlike paths, an install in one can get no warning |
| fixed | [`marker-then-swap-mixes`](marker-then-swap-mixes.md) | A data set that gains a name and is then swapped in gives a mixture, behind an export of mergerfs |
| fixed | [`mistyped-path-in-snapshot-runs-empty`](mistyped-path-in-snapshot-runs-empty.md) | A mistyped `--path` below a saved directory was accepted, so ranks found no input |
| refused | [`noatime-everywhere-finds-no-input`](noatime-everywhere-finds-no-input.md) | With `/tmp` and `/dev/shm` both `noatime`, a script on a login node finds no input, and the job exits 0 |
| fixed | [`one-node-job-under-sg-is-refused`](one-node-job-under-sg-is-refused.md) | In a Slurm job of one node, a command under sg or newgrp is denied the cache that its own `treecache run` has started |
| fixed | [`one-node-script-loses-prefix`](one-node-script-loses-prefix.md) | Where each step has its own mount namespace, the script of a job of one node no longer sees the cache that it has started, finds no input, and exits 0 |
| fixed | [`overtaken-save-misorders-versions`](overtaken-save-misorders-versions.md) | A save that another overtook could leave the newest version under an older name, so `prune` kept a replaced one |
| fixed | [`piped-node-needs-home`](piped-node-needs-home.md) | With the help's piped line, every `treecache node` asks the home's storage for a secret, and none starts if that stalls for 8 s |
| fixed | [`prefix-link-in-place-deletes-live-files`](prefix-link-in-place-deletes-live-files.md) | Through a link in a tree that is in place, `unlink`, `truncate` and `chmod` under the prefix changed live storage |
| fixed | [`purge-hidden-by-new-files`](purge-hidden-by-new-files.md) | A purged tree replaced its snapshot if it had gained files since |
| fixed | [`purged-link-and-version-lock-out-readers`](purged-link-and-version-lock-out-readers.md) | After a purge of both FILE and its version, the next save was silently private |
| fixed | [`relative-argument-skips-snapshot`](relative-argument-skips-snapshot.md) | Where a snapshot is served only by the prefix, an argument such as `../data` reads live storage, and the job exits 0 |
| fixed | [`resharded-data-looks-purged`](resharded-data-looks-purged.md) | A data set that was rewritten under new names was refused as purged |
| open | [`silent-scheduler-finds-no-files`](silent-scheduler-finds-no-files.md) | Under a scheduler that names no host file, ranks on other hosts find no input, and the job exits 0 |
| fixed | [`site-dead-node-lets-step-run-in-tmp`](site-dead-node-lets-step-run-in-tmp.md) | While a node of the job was down, a step from a cached directory ran in `/tmp` and exited 0 |
| open | [`site-direct-srun-ignores-variables`](site-direct-srun-ignores-variables.md) | `srun /treecache/.../PROGRAM` on a login node ignored `TREECACHE_PATH` |
| fixed | [`site-earlier-step-variable-cancels-job`](site-earlier-step-variable-cancels-job.md) | A TREECACHE_ variable given to one srun only is used for the cache that a later srun starts, which cancels a right job |
| fixed | [`site-env-chdir-by-link-starts-elsewhere`](site-env-chdir-by-link-starts-elsewhere.md) | At a site, env -C LINK srun -D .. still starts ranks in the wrong directory, with exit 0 |
| fixed | [`site-failed-unmount-empties-view`](site-failed-unmount-empties-view.md) | After root's refused umount -A of busy storage, /treecache/projects stays an empty directory on that machine |
| fixed | [`site-new-slurm-cache-leaves-cgroup`](site-new-slurm-cache-leaves-cgroup.md) | On Slurm 26.05, a site's cache ran outside the job's cgroup |
| fixed | [`site-new-slurm-stacks-shared-jobs`](site-new-slurm-stacks-shared-jobs.md) | On Slurm 26.05, every job on a shared node took `/treecache` |
| fixed | [`site-report-into-own-cover-fails-job`](site-report-into-own-cover-fails-job.md) | `--report` in a directory that a site cached in place failed a right job |
| fixed | [`site-slow-controller-lets-script-run-in-tmp`](site-slow-controller-lets-script-run-in-tmp.md) | If `slurmctld` paused, a script from a cached directory ran in `/tmp` |
| fixed | [`stat-of-denied-file-fails-job`](stat-of-denied-file-fails-job.md) | `stat` of a small file that the server denied in spite of its mode gave `EIO` |
| fixed | [`swap-then-marker-mixes-again`](swap-then-marker-mixes-again.md) | A data set that is swapped in and then gains a name gives a mixture, behind an export of mergerfs |
| open | [`swapped-clone-with-new-name-mixes`](swapped-clone-with-new-name-mixes.md) | A Btrfs snapshot that is swapped in during a job, and then gains a name, gives a mixture of both versions |
| fixed | [`tools-first-launch-changes-home`](tools-first-launch-changes-home.md) | A user's first launch with whole nodes writes in `~/.local` after taking its view, and so kills its own ranks if the home is cached |
| fixed | [`tools-launch-meets-save-not-found`](tools-launch-meets-save-not-found.md) | On FUSE storage, a launch that starts just as a save replaces FILE fails with "no such file or directory" |
| fixed | [`tools-new-files-hide-purge`](tools-new-files-hide-purge.md) | A purged tree replaced its snapshot if it had gained files since |
| fixed | [`tools-prune-by-dotdot-misses-keep-links`](tools-prune-by-dotdot-misses-keep-links.md) | `prune $PWD/../env.snap` removed a version that another link kept |
| refused | [`tools-prune-misses-launch-from-read-only-mount`](tools-prune-misses-launch-from-read-only-mount.md) | `prune` removes the version that its user has just launched from, if the job's node mounts that storage read-only |
| fixed | [`tools-rollback-undoes-sharing-choice`](tools-rollback-undoes-sharing-choice.md) | After a rollback, a plain save undid `--public=false` or `--public` |
| fixed | [`tools-save-through-alias-skips-guards`](tools-save-through-alias-skips-guards.md) | A save to a symlink to a snapshot's name replaced it even with an empty tree |
| fixed | [`tools-slow-prune-removes-rolled-back-version`](tools-slow-prune-removes-rolled-back-version.md) | A `prune` that waited for a hung link removed the version that FILE was rolled back to meanwhile |
| fixed | [`tools-upgrade-breaks-started-job`](tools-upgrade-breaks-started-job.md) | After an upgrade, every `treecache run` of a job that had used `treecache start` failed |
| refused | [`union-with-closed-branches-fails`](union-with-closed-branches-fails.md) | Since 3248e8dc, unchanged input on one disk of mergerfs gave EIO if the disks were out of sight |
| fixed | [`variable-on-stalled-storage-hangs-snapshot`](variable-on-stalled-storage-hangs-snapshot.md) | Since 1afbab37, a launch from a snapshot by the prefix hangs if any variable names a path on other, stalled storage |
| fixed | [`warned-job-loses-cache-in-brief-cut`](warned-job-loses-cache-in-brief-cut.md) | After a SIGTERM that a job survived, a 12 s cut of its first node ended the cache on all others |
| fixed | [`stress-idle-guard-wakes`](stress-idle-guard-wakes.md) | An idle root node woke every 250 ms to look at its counts |
| limit | [`submitted-script-names-prefix`](submitted-script-names-prefix.md) | A script that a job submits cannot start, if it names the job's `sys.executable` |
| refused | [`bare-argument-skips-snapshot`](bare-argument-skips-snapshot.md) | Where a snapshot is served only by the prefix, an argument such as `data` reads live storage, and the job exits 0 |
| fixed | [`busy-fuse-storage-slows-preload`](busy-fuse-storage-slows-preload.md) | On busy FUSE storage, a preload of small files took a third longer than it had |
| fixed | [`clients-chdir-export-none-refused`](clients-chdir-export-none-refused.md) | With the project on PATH and --export=NONE, `srun --chdir $PWD bin/solver` is refused |
| fixed | [`clients-exec-mark-breaks-task-farms`](clients-exec-mark-breaks-task-farms.md) | {treecache-exec} no longer works under xargs -I% or -I@, or through two shells as in `parallel ssh` |
| fixed | [`clients-login-prefix-differs-from-jobs`](clients-login-prefix-differs-from-jobs.md) | A path that a launch on a login node stores no longer works in jobs with whole nodes, and neither launch says "temporary" |
| fixed | [`clients-one-node-script-loses-plugin-mount`](clients-one-node-script-loses-plugin-mount.md) | In a batch job of one node, a plugin's mount in the script is empty under the prefix with exit 0, and a directory in place is refused |
| fixed | [`clients-one-node-term-trap-gets-no-cache`](clients-one-node-term-trap-gets-no-cache.md) | In a batch job of one node, a `treecache run` in the script's SIGTERM trap no longer starts, so its work is not saved |
| fixed | [`clients-start-exclude-hides-input`](clients-start-exclude-hides-input.md) | After `start --software . --exclude DIR`, a step's walk of its input passes over DIR, and the job exits 0 |
| fixed | [`denied-root-in-a-stall`](denied-root-in-a-stall.md) | Healthy nodes got `EIO` if storage stalled while it denied reads to the root alone |
| refused | [`exclude-below-sibling-is-read-only`](exclude-below-sibling-is-read-only.md) | `--software src --exclude out/run1` leaves that directory read-only, and the job fails |
| fixed | [`failing-root-in-a-stall`](failing-root-in-a-stall.md) | Healthy nodes get `EIO` if the root node's mount fails while storage stalls for 10 s |
| fixed | [`far-script-run-misses-killed-agent`](far-script-run-misses-killed-agent.md) | After start, a script's run on another node exits 0 though its rank lost all input when that node's agent was killed |
| fixed | [`far-script-run-misses-mount-lost-between-steps`](far-script-run-misses-mount-lost-between-steps.md) | After `start`, a script's `run` on another node misses a mount that is lost between its steps |
| fixed | [`handover-ssh-tty-worker-sees-two-views`](handover-ssh-tty-worker-sees-two-views.md) | A worker that `ssh -tt` had started read a second view after `stop` |
| fixed | [`handover-watcher-keeps-old-view`](handover-watcher-keeps-old-view.md) | While someone ran `ssh -t NODE top`, a job's second stage read the first stage's input |
| limit | [`handover-worker-typed-in-login-sees-two-views`](handover-worker-typed-in-login-sees-two-views.md) | A worker that is typed into an `ssh` login can read a second view after `stop` |
| fixed | [`load-busy-rank-leaves-prefix-by-link`](load-busy-rank-leaves-prefix-by-link.md) | While a rank's other threads allocate memory, a path under the prefix leads through a link to live storage, and takes writes |
| fixed | [`load-dead-node-blocks-snapshot-fallback`](load-dead-node-blocks-snapshot-fallback.md) | With one node down, each file that a large snapshot must take from storage waits 20 s, and larger reads give EIO |
| fixed | [`load-link-in-snapshot-gives-estale`](load-link-in-snapshot-gives-estale.md) | A symlink in a snapshot that a rank has passed by the prefix gives ESTALE by its ordinary path, so ranks import other code and exit 0 |
| fixed | [`load-overlapping-reads-fail-in-brief-outage`](load-overlapping-reads-fail-in-brief-outage.md) | One second of storage errors gives EIO 20 s later, if it meets two reads that overlap |
| fixed | [`load-venv-snapshot-cannot-start`](load-venv-snapshot-cannot-start.md) | A snapshot of an ordinary venv cannot start with over 8 ranks a node, or under plain `treecache run`: its interpreter gives ESTALE |
| fixed | [`many-prompt-reads-run-out-of-time`](many-prompt-reads-run-out-of-time.md) | Since 644a9401, a rank that reads small neighbouring records from healthy storage gets EIO after 26 s, if /proc does not show where its call began |
| fixed | [`mpirun-test-exec-misses-wrapper`](mpirun-test-exec-misses-wrapper.md) | With `LaunchParameters=test_exec`, a cached `mpirun` starts no daemon from a login node |
| fixed | [`one-node-plugin-mount-cancel-loses-checkpoint`](one-node-plugin-mount-cancel-loses-checkpoint.md) | Since af6baa5f, scancel loses the checkpoint of a one-node job that has a Slurm plugin mount and uses treecache start |
| fixed | [`one-node-plugin-plain-srun-finds-no-input`](one-node-plugin-plain-srun-finds-no-input.md) | With a plugin's mount, a one-node job's plain `srun` still finds no input after `start`, and the job completes |
| refused | [`one-node-start-misses-plugin-mount`](one-node-start-misses-plugin-mount.md) | After `start` in a job of one node, a mount that a Slurm plugin gave the script is empty under the prefix |
| fixed | [`overlap-on-busy-storage-queues-twice`](overlap-on-busy-storage-queues-twice.md) | Since 51d214e8, a read that overlaps another's queues twice on busy storage, and gives EIO |
| fixed | [`refused-mkdir-chains-separate-calls`](refused-mkdir-chains-separate-calls.md) | Since 644a9401, on busy storage, a rank's refused mkdir makes other ranks' opens give EIO after a few seconds |
| fixed | [`site-exclusive-job-in-open-partition-gets-no-cache`](site-exclusive-job-in-open-partition-gets-no-cache.md) | An `--exclusive` job in a partition with `OverSubscribe=YES` silently got no cache |
| fixed | [`site-forced-sharing-stacks-full-jobs`](site-forced-sharing-stacks-full-jobs.md) | After `scontrol update` had forced sharing, one job mounted over another's `/treecache` |
| fixed | [`site-listener-killed-at-end-fails-run`](site-listener-killed-at-end-fails-run.md) | A listener that was killed in the last second of a `run` failed the job |
| fixed | [`site-removal-leaves-writable-view`](site-removal-leaves-writable-view.md) | If a shell is under /treecache when the package is removed, the view stays for good, and later mounts are writable there |
| fixed | [`site-stalled-storage-at-end-drains-node`](site-stalled-storage-at-end-drains-node.md) | If storage stalled as a job ended, the epilog passed its limit and drained the node |
| fixed | [`site-upgrade-from-release-gives-old-input`](site-upgrade-from-release-gives-old-input.md) | After an upgrade from 3cbe8d6, a running job's second stage read the first stage's input |
| fixed | [`site-upgrade-then-dead-listener-cancels-job`](site-upgrade-then-dead-listener-cancels-job.md) | After an upgrade under a job, a restarted listener got the job cancelled |
| fixed | [`site-view-restart-hides-input`](site-view-restart-hides-input.md) | The documented restart of the view makes input "missing" for a moment to jobs on shared nodes, which exit 0 |
| fixed | [`site-working-dir-variable-fails-mpirun`](site-working-dir-variable-fails-mpirun.md) | `SLURM_WORKING_DIR` in a directory in place failed `mpirun` at a site on Slurm 22.05 |
| fixed | [`site-working-dir-variable-runs-step-in-tmp`](site-working-dir-variable-runs-step-in-tmp.md) | A step whose directory came from `SLURM_WORKING_DIR` ran in `/tmp` |
| fixed | [`site-writable-on-ignored-while-entered`](site-writable-on-ignored-while-entered.md) | `writable-on` does not take effect while any shell is under /treecache, and the remedy that `doctor` gives does nothing |
| open | [`snapshot-fallback-by-content-fails-records`](snapshot-fallback-by-content-fails-records.md) | One shuffled pass over a large snapshot gives EIO for unchanged files, if their stamps cannot vouch for them |
| open | [`swap-with-marker-before-any-subdirectory`](swap-with-marker-before-any-subdirectory.md) | Behind an export of mergerfs, a data set that is swapped and gains a name gives a mixture, if the root node has read nothing from its subdirectories |
| fixed | [`tools-doctor-passes-node-without-site-conf`](tools-doctor-passes-node-without-site-conf.md) | `doctor` passes a node that has the hooks but no site.conf, where every job that uses /treecache is cancelled |
| fixed | [`tools-unchanged-save-forgets-private`](tools-unchanged-save-forgets-private.md) | After a rollback, a confirmed `save --public=false` is forgotten, and the next plain save is public again |
| refused | [`union-tidied-directory-fails-neighbours`](union-tidied-directory-fails-neighbours.md) | On mergerfs, removing an empty copy of one directory from one disk makes its unchanged neighbours give ESTALE |
| refused | [`union-with-two-closed-branches-fails`](union-with-two-closed-branches-fails.md) | Unchanged input gives EIO on mergerfs with xattr=nosys, or on several disks that are out of sight |
| open | [`writer-scan-deadlocks-on-tmpfs`](writer-scan-deadlocks-on-tmpfs.md) | On tmpfs, `mprotect` on a locked mapping gives `EIO` if some process has the file open for writing |
| fixed | [`overlapping-ranges-spend-all-fetches`](overlapping-ranges-spend-all-fetches.md) | A chunk and its pieces, read side by side, spent all three fetches at once |
| fixed | [`tiny-caches-passes-deadline`](tiny-caches-passes-deadline.md) | A call took over 30 s while roots were struck and tiny caches fetched again |
| fixed | [`starter-leaves-its-directory`](starter-leaves-its-directory.md) | A job that ended just after its automatic cache had started left a directory in `/tmp` |
| fixed | [`git-takes-files-for-changed`](git-takes-files-for-changed.md) | `git describe --dirty` fails beside `__file__` in a repository with LFS, and the job exits 0 |
| limit | [`git-fails-in-fresh-lfs-clone`](git-fails-in-fresh-lfs-clone.md) | `git describe --dirty` fails under the prefix in a fresh clone with LFS |
| fixed | [`order-file-with-cr-loses-lines`](order-file-with-cr-loses-lines.md) | An order file with bare CR line ends keeps only its first line |
| fixed | [`probe-refuses-other-jobs-write`](probe-refuses-other-jobs-write.md) | A launch's probe of the quota can refuse a write of the same user's outside that launch |
| fixed | [`writers-lock-unseen`](writers-lock-unseen.md) | A reader gets zeros from an HDF5 file that a writer has locked, where storage refuses it |
| fixed | [`snapshot-keeps-locked-file`](snapshot-keeps-locked-file.md) | A snapshot that is saved while a writer has a file locked serves it to readers that lock |
| fixed | [`lock-takes-other-links-error`](lock-takes-other-links-error.md) | A shared lock on an unchanged file gives ESTALE because the directory of another hard link to it was renamed |
| fixed | [`trap-denies-other-nodes-storage`](trap-denies-other-nodes-storage.md) | Before a job's cache had started, one node found no file that the others had |
| fixed | [`site-first-node-lacks-top-directory`](site-first-node-lacks-top-directory.md) | If a job's first node lacked a top-level directory, its storage looked missing on every node |
| fixed | [`site-listing-omits-storage-that-root-lacks`](site-listing-omits-storage-that-root-lacks.md) | A listing above storage omits a mount that the root node lacks |
| fixed | [`output-then-rollback-mixes`](output-then-rollback-mixes.md) | A directory that has gained a name, and is later swapped and put back during a read, gives the other version's bytes |
| open | [`copies-above-input-spend-fetches`](copies-above-input-spend-fetches.md) | Copies into a directory above the input use up its fetches, and fail saves |
| fixed | [`submit-runs-live-code`](submit-runs-live-code.md) | Frozen code ran live by a symlink, under a profiler, or after its editable install had gone |
| fixed | [`submit-marks-wrong-comment`](submit-marks-wrong-comment.md) | `treecache submit` left a heterogeneous job with no mark, or put the mark in a script's argument |
| fixed | [`refused-storage-that-root-lacks`](refused-storage-that-root-lacks.md) | Refused storage, or a nested automount, that the root node lacks looked empty |
| fixed | [`site-unknown-user-fails-plain-job`](site-unknown-user-fails-plain-job.md) | A job that never used the cache failed if its first node could not look up its user |
| fixed | [`wide-warmer-uses-up-threads`](wide-warmer-uses-up-threads.md) | On a node with many cores, a job that `ulimit -u` had room for crashed its cache process |
| refused | [`later-program-escapes-checks`](later-program-escapes-checks.md) | A later program's variables, shell or directory could lead past a snapshot |
| refused | [`several-programs-run-in-tmp`](several-programs-run-in-tmp.md) | On an `srun` line with several programs, one that was to start in the cache ran in `/tmp` |
| fixed | [`first-job-warns`](first-job-warns.md) | The README's first job printed a false warning, and two cautions |
| fixed | [`submit-progress-passes-total`](submit-progress-passes-total.md) | A submission's progress passed its own total |
| fixed | [`hold-estimate-multiplied`](hold-estimate-multiplied.md) | A held launch told the user to expect 30 minutes, for a wait of 3.5 |
| open | [`runs-slow-link-bound-hold`](runs-slow-link-bound-hold.md) | Runs of 16 chunks lengthen a hold that the readers' links limit. It has no script, since only a timing shows it |
| open | [`reports-julia-session-kills-job`](reports-julia-session-kills-job.md) | Loading a Julia package outside the job kills a rank that loads it later |
| fixed | [`reports-scattered-reads-multiply`](reports-scattered-reads-multiply.md) | Short scattered reads of large input cost storage over four operations each |
| limit | [`reports-prefix-misses-saved-index`](reports-prefix-misses-saved-index.md) | Under the prefix, cfgrib scans its file at each open. It has no script, which would need cfgrib |
| fixed | [`gates-out-of-order-earn-too-much`](gates-out-of-order-earn-too-much.md) | Gates in another order fetched unused files, and kept the old trace |
| open | [`trace-fetches-unused-large-files`](trace-fetches-unused-large-files.md) | A launch that reads a few of its trace's large files costs storage over five times its own operations |
| fixed | [`only-chunk-slows-lone-rank`](only-chunk-slows-lone-rank.md) | A lone rank read sources a tenth slower from far storage |

## Found at a7cbcbe9 and since

### Open

| | case | bug |
|---|---|---|
| open | [`first-lock-needs-storage`](first-lock-needs-storage.md) | The first lock on any other cached file needs storage |
| open | [`editable-project-cannot-write-results`](editable-project-cannot-write-results.md) | A frozen editable project cannot write to results that it finds from its package |
| open | [`rebuilt-venv-kills-frozen-job`](rebuilt-venv-kills-frozen-job.md) | At a site, making the venv anew kills a running frozen job |
| open | [`small-address-limit-kills-srun`](small-address-limit-kills-srun.md) | At a site, every `srun` is killed in a job with little address space |
| open | [`deep-linked-code-runs-live`](deep-linked-code-runs-live.md) | Code in a linked directory that is no package runs live |
| open | [`frozen-library-by-search-path-kills-job`](frozen-library-by-search-path-kills-job.md) | An upgrade fails a frozen job that would have loaded the frozen library |
| open | [`cache-shares-unseen-quota`](cache-shares-unseen-quota.md) | Under a quota that the cache has not run into, the job's output can be refused |
| open | [`frozen-script-on-shared-node-runs-live`](frozen-script-on-shared-node-runs-live.md) | On a site's shared nodes, a frozen job reads live code under `/treecache` if no `srun` names it |
| open | [`root-lost-after-hold-gives-eio`](root-lost-after-hold-gives-eio.md) | On slow links, losing the root node just after the hold gives EIO on healthy nodes |
| open | [`wrapper-refused-for-unused-variable`](wrapper-refused-for-unused-variable.md) | By the prefix alone, any shell rank is refused if an exported variable names the data set, even with `{treecache}$DATA` |
| open | [`lock-follows-its-descriptor`](lock-follows-its-descriptor.md) | `F_GETLK` goes by the descriptor that took a lock |
| open | [`pipe-in-place-refused-at-site`](pipe-in-place-refused-at-site.md) | At a site, before Linux 5.12 or with `O_NOFOLLOW`, a pipe in place cannot be opened |
| open | [`small-cut-gives-new-size`](small-cut-gives-new-size.md) | A file that is being truncated is served at its new size, if the cut frees under 4 MiB |
| open | [`large-hung-file-fails-held-job`](large-hung-file-fails-held-job.md) | One large file that hangs below `--path` keeps a large job from starting |
| open | [`bound-in-place-link-dangles`](bound-in-place-link-dangles.md) | Through a container's bind of a directory in place, a symlink gains the prefix, so a copy of it dangles |

### Ended

| | case | bug |
|---|---|---|
| fixed | [`slow-disk-stalls-whole-job`](slow-disk-stalls-whole-job.md) | A disk that crawled on the root node stalled the whole job |
| fixed | [`readers-lock-is-not-shown`](readers-lock-is-not-shown.md) | `F_GETLK` did not show another reader's lock |
| fixed | [`pipe-in-place-kills-ranks`](pipe-in-place-kills-ranks.md) | Two ranks could not meet at a named pipe in a directory in place |
| fixed | [`hidden-process-cannot-write-through-link`](hidden-process-cannot-write-through-link.md) | A program that `/proc` hides could not write through a symlink in place |
| fixed | [`pids-max-crashes-cache`](pids-max-crashes-cache.md) | The cache crashed when ranks used up the control group's `pids.max` |
| fixed | [`dropped-ssh-fails-later-tasks`](dropped-ssh-fails-later-tasks.md) | After a host's `ssh` had dropped, each later `run` there waited 30 s and failed |
| fixed | [`hold-fooled-by-small-files`](hold-fooled-by-small-files.md) | If the input's first files are small, a large job is not held for its large ones, and ranks get EIO |
| fixed | [`small-files-first-end-hold`](small-files-first-end-hold.md) | If named input has a few hundred small files above its large ones, the hold ends at once, and ranks get EIO |
| fixed | [`hold-ends-at-once-for-large-file`](hold-ends-at-once-for-large-file.md) | If the input is a few large files that just outgrow the caches, nothing is preloaded, and a large job's ranks get EIO |
| fixed | [`large-file-over-caches-not-held`](large-file-over-caches-not-held.md) | A large job is not held at all if its input is one file a little larger than the caches keep, and its ranks get EIO |
| fixed | [`new-root-ends-hold-early`](new-root-ends-hold-early.md) | If the root node is paused during the hold for small files, the new root node ends the hold at once, and healthy nodes get EIO |
| fixed | [`root-restart-in-waves-starts-all`](root-restart-in-waves-starts-all.md) | If the root node's cache process is killed during a wave, all other nodes start their ranks at once, and get EIO |
| fixed | [`waves-pile-up`](waves-pile-up.md) | Each wave is let start while those before it still fill storage, so ranks that load in their own orders get EIO |
| fixed | [`remembered-launch-has-no-waves`](remembered-launch-has-no-waves.md) | A large launch whose memory lacks most of its software has no waves, and ranks get EIO |
| fixed | [`preload-refuses-sparse-input`](preload-refuses-sparse-input.md) | `--preload` refuses a sparse file whose data fits the caches many times over |
| fixed | [`hung-subdirectory-fails-held-job`](hung-subdirectory-fails-held-job.md) | One hung directory below `--path`, which no rank wants, keeps a large job from starting, and then fails it |
| fixed | [`brief-outage-benches-all-readers`](brief-outage-benches-all-readers.md) | A few seconds of errors from storage benched every reader for a minute |
| fixed | [`announced-records-on-disk-give-eio`](announced-records-on-disk-give-eio.md) | Loads that queued for a healthy disk were fetched again, and then gave `EIO` |
| fixed | [`full-link-fetches-twice`](full-link-fetches-twice.md) | The root took reads that waited on its full link for stuck |
| fixed | [`slow-storage-makes-readers-fetch-twice`](slow-storage-makes-readers-fetch-twice.md) | On slow storage, healthy readers were taken for failed |
| fixed | [`checkpoint-makes-input-fetched-again`](checkpoint-makes-input-fetched-again.md) | A checkpoint on the local disk had storage serve input again |
| fixed | [`lost-rack-overfills-far-replicas`](lost-rack-overfills-far-replicas.md) | After a rack was lost, input that fitted the remaining caches gave EIO |
| fixed | [`unequal-caches-overflow`](unequal-caches-overflow.md) | If a few nodes had most of the cache space, input that fitted gave EIO |
| fixed | [`shuffled-pass-floods-network`](shuffled-pass-floods-network.md) | One shuffled pass over large input sent 30 times the input between nodes |
| fixed | [`each-pause-leaks-memory`](each-pause-leaks-memory.md) | Each pause of one node cost the others memory for good |
| fixed | [`announced-records-run-job-out-of-ram`](announced-records-run-job-out-of-ram.md) | A rank that announced 80 MB of records with `WILLNEED` was killed at the job's limit on RAM |
| fixed | [`record-calls-healthy-node-down`](record-calls-healthy-node-down.md) | A centre's record of a healthy job often said that nodes were down |
| fixed | [`report-denies-use-after-late-restart`](report-denies-use-after-late-restart.md) | If the mount process was killed as the ranks ended, the report said that the cache "did NOT serve this job" |
| fixed | [`status-fails-after-upgrade`](status-fails-after-upgrade.md) | After an upgrade, `treecache status` said that a healthy cache does not answer |
| fixed | [`salloc-on-other-cluster-is-refused`](salloc-on-other-cluster-is-refused.md) | Under `salloc --clusters=OTHER`, `treecache run -- srun` failed with "Invalid job id" |
| fixed | [`remote-shell-keeps-quotes`](remote-shell-keeps-quotes.md) | A quoted option in site.conf's `remote-shell` failed every launch that used it |
| fixed | [`core-killed-mount-process-eio-exits-0`](core-killed-mount-process-eio-exits-0.md) | A mount process that was killed in mid-copy gave a rank EIO, and the job exited 0 |
| fixed | [`editable-project-with-test-py-refused`](editable-project-with-test-py-refused.md) | A frozen `pip install -e .` project with a `test.py`, or beside a second editable project, is refused when its job starts |
| fixed | [`preload-keeps-passing-lock`](preload-keeps-passing-lock.md) | A lock that was held only during a preload made an unchanged database unusable |
| fixed | [`status-hangs-if-first-node-is-down`](status-hangs-if-first-node-is-down.md) | `status --job` hung if the job's first node was down |
| fixed | [`beegfs-files-never-count-as-unchanged`](beegfs-files-never-count-as-unchanged.md) | On BeeGFS, files that were written in place never counted as unchanged |
| fixed | [`core-fifo-hangs-and-takes-writes`](core-fifo-hangs-and-takes-writes.md) | A named pipe in the cache hung its reader, and lost what was written |
| fixed | [`evicted-memory-unsecures-environment`](evicted-memory-unsecures-environment.md) | A secured job lost that protection with its launch memory |
| fixed | [`failed-read-ahead-kills-healthy-read`](failed-read-ahead-kills-healthy-read.md) | A failed read-ahead killed a process in a read of another file |
| fixed | [`false-hole-served-as-zeros`](false-hole-served-as-zeros.md) | A false hole was served as zeros |
| fixed | [`first-user-closes-packs-dir`](first-user-closes-packs-dir.md) | The first user closed a new packs directory to all others |
| fixed | [`host-named-node-drops-hosts`](host-named-node-drops-hosts.md) | A machine called `node` was taken for a heading |
| fixed | [`job-end-elects-a-root`](job-end-elects-a-root.md) | At the end of a healthy job, the nodes that were left elected a new root |
| fixed | [`late-survey-reads-holes`](late-survey-reads-holes.md) | A sparse file of many runs had its holes cached |
| fixed | [`many-holes-multiply-operations`](many-holes-multiply-operations.md) | A save made two seeks for every small hole |
| fixed | [`node-takes-files-for-one`](node-takes-files-for-one.md) | Inode numbers were too large for JavaScript |
| fixed | [`old-32-bit-program-cannot-list-snapshot`](old-32-bit-program-cannot-list-snapshot.md) | A 32-bit program found no names at the top of a snapshot |
| fixed | [`old-32-bit-program-cannot-stat`](old-32-bit-program-cannot-stat.md) | A 32-bit program could not stat cached files |
| fixed | [`one-false-seek-still-gives-zeros`](one-false-seek-still-gives-zeros.md) | A false `SEEK_DATA` alone still gave zeros |
| fixed | [`order-from-snapshot-launch-erases-order`](order-from-snapshot-launch-erases-order.md) | An order from a launch of the snapshot replaced the snapshot's own |
| fixed | [`outage-leaves-environment-unsecured`](outage-leaves-environment-unsecured.md) | An outage left some files unsecured for good |
| fixed | [`packs-in-tmpfs-kill-rank`](packs-in-tmpfs-kill-rank.md) | Packs in a tmpfs got a rank killed |
| fixed | [`securing-counts-each-source-as-a-mib`](securing-counts-each-source-as-a-mib.md) | Securing counted each compiled source as a whole MiB |
| fixed | [`securing-drops-what-outage-hit`](securing-drops-what-outage-hit.md) | An outage made securing drop whole subtrees for good |
| fixed | [`securing-skips-conda-env-below-base`](securing-skips-conda-env-below-base.md) | An environment below a cached conda base was never secured |
| fixed | [`securing-skips-environment-in-path`](securing-skips-environment-in-path.md) | An environment below a `--path` was never secured |
| fixed | [`securing-skips-packages-on-nfs`](securing-skips-packages-on-nfs.md) | On NFS, securing left out the later packages of a large directory |
| fixed | [`settings-misread-in-silence`](settings-misread-in-silence.md) | Some settings were misread in silence |
| fixed | [`short-pause-deposes-the-root`](short-pause-deposes-the-root.md) | A pause of a whole job for 1.1 to 3 s deposed its healthy root |
| fixed | [`short-pause-restarts-the-watcher`](short-pause-restarts-the-watcher.md) | A pause of 3 s let a read on a hung node last 40 s |
| fixed | [`snapshot-job-panics`](snapshot-job-panics.md) | The root node panicked every two minutes in a job with a snapshot, and no test noticed |
| fixed | [`table-misjudges-three-file-systems`](table-misjudges-three-file-systems.md) | The table of file systems misjudged BeeGFS, OrangeFS and CephFS |
| fixed | [`hold-skips-input-below-software`](hold-skips-input-below-software.md) | With `--software . --path data`, the input was never preloaded |
| fixed | [`linked-script-import-revives-runs`](linked-script-import-revives-runs.md) | `import wandb` in a linked script froze the runs beside it |
| fixed | [`cd-into-prefix-hides-live-path`](cd-into-prefix-hides-live-path.md) | One `cd {treecache}` let all of a line's relative paths read a saved tree live |
| fixed | [`socket-through-link-in-place-fails`](socket-through-link-in-place-fails.md) | An ordinary process could not bind, connect or watch through a symlink in a directory in place |
| fixed | [`cached-database-needs-storage`](cached-database-needs-storage.md) | A preloaded SQLite database could not be queried while storage stalled |
| fixed | [`frozen-editable-child-runs-live`](frozen-editable-child-runs-live.md) | A child of a frozen job imported the live editable project |
| fixed | [`frozen-editable-command-refused`](frozen-editable-command-refused.md) | A frozen project with `pip install -e .` could not run its own command |
| fixed | [`shell-that-uses-prefix-refused`](shell-that-uses-prefix-refused.md) | A shell that ran its code by `{treecache}` was refused |
| fixed | [`frozen-job-refused-for-plain-word`](frozen-job-refused-for-plain-word.md) | Frozen jobs were refused for a plain argument, and for variables of other languages |
| fixed | [`frozen-program-loads-library-from-workdir`](frozen-program-loads-library-from-workdir.md) | A frozen program loaded the live library from its working directory |
| refused | [`site-advice-runs-live-environment`](site-advice-runs-live-environment.md) | At a site, a frozen job that followed the advice of its cancellation ran the live environment |
| refused | [`editable-project-hides-standard-module`](editable-project-hides-standard-module.md) | A frozen editable project's file hid Python's own module of that name |
| fixed | [`frozen-command-loses-output`](frozen-command-loses-output.md) | In a frozen job, `python $(which tool)` lost the tool's output |
| fixed | [`frozen-which-misses-neighbours`](frozen-which-misses-neighbours.md) | In a frozen job, what lay beside `which tool` was missing |
| fixed | [`frozen-source-ends-shell`](frozen-source-ends-shell.md) | In a frozen job, sourcing a script from `PATH` ended the shell |
| fixed | [`wrapped-venv-python-has-live-base`](wrapped-venv-python-has-live-base.md) | A frozen venv's Python ran on its live base if a wrapper started it by its full path |
| fixed | [`command-by-sbang-runs-live-code`](command-by-sbang-runs-live-code.md) | A frozen command that uses Spack's `sbang` ran live code |
| fixed | [`frozen-job-follows-relinked-base`](frozen-job-follows-relinked-base.md) | A frozen venv ran a newer base Python if the link to its base was moved |
| fixed | [`remade-venv-unfreezes-base`](remade-venv-unfreezes-base.md) | A venv that was made anew while its job waited ran on a live base, or was killed |
| fixed | [`frozen-link-hides-live-input`](frozen-link-hides-live-input.md) | Input that `--path` named through a symlink in frozen code was that of the submission |
| fixed | [`later-install-fails-frozen-job`](later-install-fails-frozen-job.md) | An editable install after `treecache submit` failed the jobs that were waiting |
| fixed | [`uninstalled-command-fails-frozen-task`](uninstalled-command-fails-frozen-task.md) | A frozen job with no `srun` failed with 127 if its command was uninstalled |
| fixed | [`unchanged-conda-base-said-changed`](unchanged-conda-base-said-changed.md) | A job that froze conda's base was told that it had changed |
| fixed | [`editable-project-stays-live`](editable-project-stays-live.md) | A frozen project that was installed with `pip install -e .` was imported live |
| fixed | [`frozen-links-lead-to-live-packages`](frozen-links-lead-to-live-packages.md) | `treecache submit` did not freeze packages that are symlinks |
| refused | [`frozen-extension-loads-live-library`](frozen-extension-loads-live-library.md) | In a frozen environment, an extension that pip had compiled loaded the live libraries |
| refused | [`frozen-program-loads-live-library`](frozen-program-loads-live-library.md) | A frozen program loaded a live library if its RPATH named the frozen directory itself |
| fixed | [`frozen-variable-keeps-live-entries`](frozen-variable-keeps-live-entries.md) | In a frozen job, only the first path of a list such as `LD_PRELOAD` was frozen |
| refused | [`uv-run-imports-live-code`](uv-run-imports-live-code.md) | A frozen job that started `python -m` through `uv run` imported the live code |
| refused | [`generated-script-imports-live-code`](generated-script-imports-live-code.md) | A script that the job wrote beside frozen code imported the live code |
| refused | [`unwrapped-launcher-runs-live-code`](unwrapped-launcher-runs-live-code.md) | A frozen job whose launcher could not be wrapped ran the live environment |
| refused | [`wrapper-line-leaves-own-code-uncached`](wrapper-line-leaves-own-code-uncached.md) | With the manual's line for a shell script, `--software .` cached nothing |
| fixed | [`readme-job-refused-with-own-build`](readme-job-refused-with-own-build.md) | At a site, the README's first job was refused if the user had built treecache |
| fixed | [`parallel-frozen-steps-refused`](parallel-frozen-steps-refused.md) | At a site, only one of a frozen job's four parallel launches ran |
| fixed | [`usual-pythonpath-line-refuses-frozen-job`](usual-pythonpath-line-refuses-frozen-job.md) | `export PYTHONPATH=$PWD:$PYTHONPATH` got a job with frozen code refused |
| fixed | [`advised-flag-is-refused`](advised-flag-is-refused.md) | For a user in two groups, the advised `--software` got the next job refused |
| fixed | [`subuid-range-refuses-real-user`](subuid-range-refuses-real-user.md) | A user whose ID lay in a range of `/etc/subuid` could not launch from a login node |
| fixed | [`step-in-tmp-waits-for-unrelated-node`](step-in-tmp-waits-for-unrelated-node.md) | `srun --chdir=/tmp` waited for a hung node outside its step |
| fixed | [`refused-script-holds-nodes-five-minutes`](refused-script-holds-nodes-five-minutes.md) | `sbatch` from a directory under `/treecache` held its nodes for five minutes |
| fixed | [`mpirun-from-cached-directory-hangs`](mpirun-from-cached-directory-hangs.md) | `mpirun` from a directory under `/treecache` hung for two minutes |
| fixed | [`frozen-link-freezes-results`](frozen-link-freezes-results.md) | A linked directory of results was frozen |
| fixed | [`frozen-link-hides-named-input`](frozen-link-hides-named-input.md) | Input that `--path` named was frozen, if the code linked to a part of it |
| fixed | [`frozen-link-to-output-blocks-submit`](frozen-link-to-output-blocks-submit.md) | A link to results that were being written kept a job from being submitted |
| fixed | [`linked-script-imports-live-neighbours`](linked-script-imports-live-neighbours.md) | A frozen script that is a symlink imported live modules |
| fixed | [`unused-library-fails-frozen-job`](unused-library-fails-frozen-job.md) | A frozen job failed for a library that it never loads |
| fixed | [`frozen-link-in-place-dangles`](frozen-link-in-place-dangles.md) | With no installation, a frozen symlink in place led nowhere |
| fixed | [`linked-results-list-removed-runs`](linked-results-list-removed-runs.md) | Runs that were removed from a linked directory of results came back |
| fixed | [`moved-linked-data-looks-missing`](moved-linked-data-looks-missing.md) | Linked data that had been moved looked missing |
| fixed | [`linked-output-with-script-is-read-only`](linked-output-with-script-is-read-only.md) | A frozen job could not write to its linked directory of results |
| fixed | [`snapshot-pattern-argument-reads-live`](snapshot-pattern-argument-reads-live.md) | By the prefix alone, `./data/*.txt` read a saved data set from live storage |
| fixed | [`snapshot-list-argument-mixes-versions`](snapshot-list-argument-mixes-versions.md) | By the prefix alone, `--train=DIR/a,DIR/b` gave one file as saved and the other live |
| refused | [`snapshot-variable-behind-wrapper-is-live`](snapshot-variable-behind-wrapper-is-live.md) | By the prefix alone, a variable with a saved data set's path led to live files |
| fixed | [`upgrade-after-old-start-gives-second-view`](upgrade-after-old-start-gives-second-view.md) | After an early build's `start`, an upgraded `run` started a second cache |
| fixed | [`cache-keeps-disk-from-output`](cache-keeps-disk-from-output.md) | The cache kept input that was read once, and the job's output found no room |
| fixed | [`cache-memory-flag-fills-disk`](cache-memory-flag-fills-disk.md) | With `--cache-memory` alone, the cache filled a small disk |
| fixed | [`cache-uses-up-local-quota`](cache-uses-up-local-quota.md) | The cache used up the user's quota on the local disk |
| fixed | [`cache-file-lands-on-shared-storage`](cache-file-lands-on-shared-storage.md) | The cache took shared storage for a local disk |
| fixed | [`damaged-ledger-hides-file`](damaged-ledger-hides-file.md) | One flipped bit in the root node's ledger made a file "not found" on every node |
| fixed | [`short-ledger-keeps-node-down`](short-ledger-keeps-node-down.md) | A node whose ledger was cut short never served again |
| fixed | [`restart-removes-siblings-ledger`](restart-removes-siblings-ledger.md) | A host that started again removed its other nodes' ledgers |
| fixed | [`hidden-process-writes-through-symlink`](hidden-process-writes-through-symlink.md) | A program that `/proc` hides left the prefix by a symlink, and wrote to storage |
| fixed | [`core-large-heap-leaves-prefix-by-symlink`](core-large-heap-leaves-prefix-by-symlink.md) | A rank with a heap of over 4 GiB left the prefix by a symlink |
| fixed | [`empty-lock-file-grants-lock`](empty-lock-file-grants-lock.md) | A rank got a shared lock on an empty lock file that a writer held |
| fixed | [`sqlite-reader-passes-writers-lock`](sqlite-reader-passes-writers-lock.md) | An SQLite reader got its lock though a writer held the database |
| fixed | [`neighbours-write-empties-cache-under-quota`](neighbours-write-empties-cache-under-quota.md) | Under a quota, another user's files emptied the cache |
| fixed | [`sizeless-ram-disk-loses-cache`](sizeless-ram-disk-loses-cache.md) | On ramfs the cache took its disk for full |
| fixed | [`disk-stall-ends-securing`](disk-stall-ends-securing.md) | A short stall of the local disk kept a job from ever securing its environment |
| fixed | [`address-limit-step-runs-in-tmp`](address-limit-step-runs-in-tmp.md) | Under an address limit below 2 GiB, a step that was meant for the cache ran in `/tmp` |
| fixed | [`suspended-job-in-read-cancels-urgent-job`](suspended-job-in-read-cancels-urgent-job.md) | An urgent job was cancelled if the job that it preempted was waiting for storage |
| fixed | [`scan-makes-storage-look-missing`](scan-makes-storage-look-missing.md) | After a `du`, storage that the root node lacked looked missing, and the job exited 0 |
| fixed | [`long-name-looks-missing`](long-name-looks-missing.md) | A name of over 255 bytes looked missing unless its directory had been listed, and the job exited 0 |
| fixed | [`long-link-looks-missing`](long-link-looks-missing.md) | A symlink whose target was too long with the prefix looked missing, and the job exited 0 |
| fixed | [`scan-makes-held-directory-stale`](scan-makes-held-directory-stale.md) | After a `du`, directories that the job had fetched gave `ESTALE` in a huge directory |
| fixed | [`scan-hides-own-copies`](scan-hides-own-copies.md) | After a scan, a node with no root could not read files that it had cached |
| fixed | [`stat-of-kept-file-is-stale`](stat-of-kept-file-is-stale.md) | Files that the job still had gave `ESTALE` if their copy took over a second |
| fixed | [`paused-holder-makes-file-stale`](paused-holder-makes-file-stale.md) | A 4 s pause of one node made cached files stale for good, if they had changed on storage |
| fixed | [`many-files-forget-hard-links`](many-files-forget-hard-links.md) | Beyond 65,536 files, an unchanged small file gave `ESTALE` for another hard link's directory |
| fixed | [`new-mount-process-forgets-hard-links`](new-mount-process-forgets-hard-links.md) | After the mount process was replaced, an open file gave `ESTALE` for another hard link's directory |
| fixed | [`thread-reserve-too-small-on-wide-node`](thread-reserve-too-small-on-wide-node.md) | On 32 cores, the mount process crashed for lack of threads, though a rank was stopped at its lowered limit |
| fixed | [`job-runs-colleagues-record`](job-runs-colleagues-record.md) | A colleague could make a job run their code, if `TREECACHE_MEMORY` was in a project's directory |
| fixed | [`submit-deletes-files-behind-strangers-link`](submit-deletes-files-behind-strangers-link.md) | Another user's symlink made `treecache submit` delete the user's own files |
| fixed | [`paused-submit-prunes-needed-version`](paused-submit-prunes-needed-version.md) | A paused submission pruned the version that a waiting job needed |
| fixed | [`moved-pbs-job-loses-its-freeze`](moved-pbs-job-loses-its-freeze.md) | A job that PBS moved to another server lost its record |
| fixed | [`purged-store-blocks-submit`](purged-store-blocks-submit.md) | After a purge of the store, every `treecache submit` failed |
| fixed | [`het-job-loses-freeze-with-comment`](het-job-loses-freeze-with-comment.md) | A frozen heterogeneous job that replaced its comment ran live code |
| fixed | [`slow-controller-unfreezes-job`](slow-controller-unfreezes-job.md) | A frozen job ran live code while Slurm's controller was silent |
| fixed | [`run-by-ssh-ignores-freeze`](run-by-ssh-ignores-freeze.md) | In a frozen job, `ssh NODE treecache run` served live code |
| fixed | [`overlapping-submits-swap-snapshots`](overlapping-submits-swap-snapshots.md) | Of two overlapping submissions, one got the other's snapshot |
| fixed | [`submit-drops-users-flux-files`](submit-drops-users-flux-files.md) | `treecache submit --software` dropped the user's own `flux-*.out` |
| fixed | [`own-job-log-blocks-submit`](own-job-log-blocks-submit.md) | A running job's `--output` file made `treecache submit --software .` fail |
| fixed | [`moved-cache-fails-queued-jobs`](moved-cache-fails-queued-jobs.md) | Moving `~/.cache` and leaving a symlink failed the frozen jobs that were waiting |
| fixed | [`first-frozen-job-lost-on-nfs`](first-frozen-job-lost-on-nfs.md) | On NFS, a user's first frozen job failed as lost |
| fixed | [`failed-squeue-unfreezes-job`](failed-squeue-unfreezes-job.md) | If `squeue` timed out just after `sbatch`, a job that later set its comment ran live code |
| fixed | [`quiet-script-hides-cluster`](quiet-script-hides-cluster.md) | A script with `#SBATCH --quiet` hid its `--clusters` from `treecache submit` |
| refused | [`long-comment-fails-after-save`](long-comment-fails-after-save.md) | A job with a long comment was refused only after the whole save |
| fixed | [`submit-empties-generated-script`](submit-empties-generated-script.md) | `treecache submit -- sbatch <(...)` failed with "Batch script is empty" |
| fixed | [`rank-cannot-submit-frozen-job`](rank-cannot-submit-frozen-job.md) | `treecache submit` failed in a rank of a frozen job |
| fixed | [`new-pyc-fails-submit`](new-pyc-fails-submit.md) | `treecache submit` submitted nothing if a Python wrote a `.pyc` during the save |
| fixed | [`old-snapshot-keeps-locked-file`](old-snapshot-keeps-locked-file.md) | Saving again kept a half-written file from an earlier release's snapshot |
| fixed | [`submit-dotdot-after-symlink`](submit-dotdot-after-symlink.md) | `treecache submit` took `..` from a working directory's symlink |
| refused | [`frozen-job-on-shared-node-runs-live`](frozen-job-on-shared-node-runs-live.md) | At a site, a frozen job's plain `srun` ran live code under `/treecache` |
| fixed | [`submit-hides-schedulers-error`](submit-hides-schedulers-error.md) | `treecache submit` exited with no message if `scontrol` or `qstat` failed |
| fixed | [`memory-used-by-path`](memory-used-by-path.md) | A job wrote to its launch memory, and read its own segments back, by an unchecked path |
| fixed | [`task-run-exits-0-after-agent-dies`](task-run-exits-0-after-agent-dies.md) | After `start`, a `run` on another node exited 0 though its rank had lost its mount |
| fixed | [`later-task-starts-second-cache`](later-task-starts-second-cache.md) | After `start`, a `run` on a node whose cache had died started a second cache |
| fixed | [`task-with-few-variables-gets-second-view`](task-with-few-variables-gets-second-view.md) | A `run` under `srun --export=LIST` started a second cache beside that of `start` |
| fixed | [`rebooted-host-stays-down-for-runs`](rebooted-host-stays-down-for-runs.md) | After `start`, runs exited 0 though a rebooted host had no cache |
| fixed | [`plain-errors-rank-loses-cache`](plain-errors-rank-loses-cache.md) | The cache was removed under a rank that had `TREECACHE_PLAIN_ERRORS=1` |
| fixed | [`rank-starts-as-cache-ends`](rank-starts-as-cache-ends.md) | A wrapped rank that started as its launch ended found no files |
| fixed | [`cache-never-ends-after-earlier-start`](cache-never-ends-after-earlier-start.md) | After `start` and `stop` in one shell, an interrupted launch never ended its cache |
| fixed | [`run-fails-when-two-idle-nodes-go`](run-fails-when-two-idle-nodes-go.md) | After `start`, right runs failed if two idle nodes went down seconds apart |
| fixed | [`site-job-fails-for-finished-node`](site-job-fails-for-finished-node.md) | At a site, a right job failed for a node that went down after its ranks had ended |
| fixed | [`job-fails-after-signal-ends-its-ssh`](job-fails-after-signal-ends-its-ssh.md) | After a signal had ended its `ssh` connections, a right job failed with "was up without its cache" |
| fixed | [`signal-costs-leftover-rank-its-cache`](signal-costs-leftover-rank-its-cache.md) | After a signal to a PBS job, a rank that the command left running lost its cache |
| fixed | [`preempted-job-loses-files`](preempted-job-loses-files.md) | With `PreemptMode=SUSPEND`, an urgent job made the preempted job's files look missing |
| fixed | [`ssh-command-meets-job-end`](ssh-command-meets-job-end.md) | At a site, a command that came by `ssh` was denied unchanged files as the job ended |
| fixed | [`stopped-view-closes-storage`](stopped-view-closes-storage.md) | If `treecache-view` was stopped during a job, later jobs found nothing under `/treecache` |
| fixed | [`idle-shell-makes-df-start-cache`](idle-shell-makes-df-start-cache.md) | If a process sat in `/treecache`, a job's `df` started its cache |
| fixed | [`aliased-host-ends-cache-after-signal`](aliased-host-ends-cache-after-signal.md) | If the host file had another name for the launcher's host, a signal ended the whole cache |
| fixed | [`slow-suspend-gives-node-live-view`](slow-suspend-gives-node-live-view.md) | If a preempted job was slow to suspend, one node of the urgent job read live storage |
| fixed | [`sigterm-fails-later-tasks`](sigterm-fails-later-tasks.md) | After SIGTERM to a PBS job, each task on another node waited 30 s and failed |
| fixed | [`unrelated-step-refused-under-salloc`](unrelated-step-refused-under-salloc.md) | Under `salloc`, a step was refused because an unrelated step on its node had a cache |
| fixed | [`reused-port-revives-stopped-cache`](reused-port-revives-stopped-cache.md) | With `--port`, a cache that was stopped was taken for running |
| fixed | [`script-variable-loses-output`](script-variable-loses-output.md) | By the prefix alone, a shell script lost output that it named from an input variable |
| refused | [`name-beside-saved-tree-gains-prefix`](name-beside-saved-tree-gains-prefix.md) | An output path such as `data,lr=0.1.txt`, beside a saved tree, gained the prefix |
| fixed | [`pattern-argument-refuses-launch`](pattern-argument-refuses-launch.md) | A pattern such as `*/*.jpg` refused a launch beside a saved venv |
| fixed | [`mpirun-subset-of-hostfile-refused`](mpirun-subset-of-hostfile-refused.md) | `mpirun -H` was refused for the other machines of its host file |
| refused | [`tilde-or-url-argument-reads-live`](tilde-or-url-argument-reads-live.md) | By the prefix alone, `--data=~/data/f`, a URL or JSON read live storage |
| fixed | [`bound-prefix-link-writes-storage`](bound-prefix-link-writes-storage.md) | Through a container's bind of the prefix, a symlink in place read live bytes and overwrote storage |
| fixed | [`unknown-call-leaves-prefix-by-link`](unknown-call-leaves-prefix-by-link.md) | A 32-bit `openat` left the prefix by a symlink in place |
| fixed | [`pipe-in-place-splits-in-two`](pipe-in-place-splits-in-two.md) | A named pipe in place was two pipes if `/proc` hid one end, which now gets `EIO` |
| fixed | [`cp-skips-pipe-in-place`](cp-skips-pipe-in-place.md) | `cp` of a named pipe in place said that it had been replaced |
| fixed | [`lock-sweep-passes-deadline`](lock-sweep-passes-deadline.md) | One `fcntl` lock took over 30 s |
| fixed | [`failed-page-prefetch-fails-job`](failed-page-prefetch-fails-job.md) | A failed or stalled prefetch of one page failed the job |
| fixed | [`aio-read-is-cut-short`](aio-read-is-cut-short.md) | A read by AIO or a 32-bit program gave its first bytes and no error |
| fixed | [`filled-empty-file-grants-lock`](filled-empty-file-grants-lock.md) | A shared lock was granted on an empty file that had since been written |
| fixed | [`securing-waits-anew-for-each-root`](securing-waits-anew-for-each-root.md) | Each new root waited the whole `--secure-after` again |
| fixed | [`securing-ends-when-caches-shrink`](securing-ends-when-caches-shrink.md) | Securing ended for good once the job had fetched more than its caches keep |
| fixed | [`securing-waits-for-one-tree`](securing-waits-for-one-tree.md) | One failing directory kept every environment from being secured |
| fixed | [`linked-program-meets-newer-library`](linked-program-meets-newer-library.md) | A frozen job ran a linked program's old binary with its new library |
| fixed | [`linked-command-runs-mixed-versions`](linked-command-runs-mixed-versions.md) | A tool that was linked into an environment's `bin` ran its old script with its new modules |
| fixed | [`linked-code-overrides-snapshot`](linked-code-overrides-snapshot.md) | In a frozen job, `--snapshot` served a mixture of the saved version and a later one |
| fixed | [`linked-file-named-as-input-stays-frozen`](linked-file-named-as-input-stays-frozen.md) | Input that `--path` named was that of the submission, if the environment linked to it |
| fixed | [`env-link-freezes-database`](env-link-freezes-database.md) | Plain `treecache submit` froze a data set that the environment linked to |
| fixed | [`links-replace-frozen-conda-base`](links-replace-frozen-conda-base.md) | Links into conda's `envs` and `pkgs` replaced the frozen base with an almost empty snapshot |
| fixed | [`output-beside-linked-script-blocks-submit`](output-beside-linked-script-blocks-submit.md) | `submit` failed if jobs wrote output in a directory above two linked scripts |
| fixed | [`link-into-unlistable-directory-blocks-submit`](link-into-unlistable-directory-blocks-submit.md) | `submit` refused code that linked to a file in a directory of mode 711 |
| fixed | [`submit-drops-software-below-conda-base`](submit-drops-software-below-conda-base.md) | `submit --software` was dropped in silence for an environment below conda's active base |
| fixed | [`changed-live-file-shows-as-directory`](changed-live-file-shows-as-directory.md) | In a frozen job, a live file that changed as the launch started was shown as a directory |
| fixed | [`frozen-code-holds-growing-log`](frozen-code-holds-growing-log.md) | A frozen job that copied its own code was killed for another job's `slurm-N.out` |
| fixed | [`live-compiled-file-runs-in-frozen-job`](live-compiled-file-runs-in-frozen-job.md) | A `__pycache__` that was left live ran newer code in a frozen job |
| fixed | [`refused-read-ahead-fails-one-pass`](refused-read-ahead-fails-one-pass.md) | In a job with little RAM, refused read-ahead made one ordered pass use up its fetches |
| fixed | [`held-threads-refuse-other-jobs`](held-threads-refuse-other-jobs.md) | Under a low `ulimit -u`, a job held so many threads that the user's next jobs were refused |
| fixed | [`direct-reads-cost-storage-double`](direct-reads-cost-storage-double.md) | Direct reads of 1 MiB over input that outgrows the caches cost storage twice the operations |
| fixed | [`read-fails-for-neighbours-bytes`](read-fails-for-neighbours-bytes.md) | A read failed because another record in its chunk had no fetch left. (New; seen only in the simulation.) |
| fixed | [`lost-large-node-fails-one-pass`](lost-large-node-fails-one-pass.md) | After the loss of a node with a large cache, one pass in order gave EIO. (A regression of this round; right 6 of 6.) |
| fixed | [`lagging-host-writes-pass-for-old`](lagging-host-writes-pass-for-old.md) | What a host with a lagging clock writes passes for old |
| fixed | [`overlay-read-error-exits-0`](overlay-read-error-exits-0.md) | An error that a rank read through an overlay did not fail the job |
| fixed | [`peek-cancels-frozen-job`](peek-cancels-frozen-job.md) | A look into a frozen job by `srun --jobid` cancelled it |
| fixed | [`farm-tasks-each-stat-500-files`](farm-tasks-each-stat-500-files.md) | Each task of a farm had storage asked about 500 files |
| fixed | [`farm-outage-runs-system-python`](farm-outage-runs-system-python.md) | A step that began during an outage ran the system's Python |
| fixed | [`farm-task-hangs-on-stalled-storage`](farm-task-hangs-on-stalled-storage.md) | Each step hung while storage stalled, though all that it needed was cached |
| refused | [`start-snapshot-step-runs-later-install`](start-snapshot-step-runs-later-install.md) | An install made later steps leave their snapshot |
| fixed | [`farm-fails-after-idle-node-is-down`](farm-fails-after-idle-node-is-down.md) | With one idle node down, a farm failed on healthy nodes after about 1,000 tasks |
| fixed | [`farm-old-error-makes-cut-cancel-job`](farm-old-error-makes-cut-cancel-job.md) | After one task's error, a brief cut under a later task cancelled the whole job |
| fixed | [`farm-healed-node-fails-tasks`](farm-healed-node-fails-tasks.md) | After a cut of a minute had healed, tasks on that node still failed |
| fixed | [`lagging-host-with-automount-not-held`](lagging-host-with-automount-not-held.md) | A lagging host was not held if it mounted its storage on demand |
| refused | [`start-snapshot-step-mixes-versions`](start-snapshot-step-mixes-versions.md) | After an install, a step ran its snapshot's packages beside the new ones |
| fixed | [`outage-fails-reads-early`](outage-fails-reads-early.md) | Errors of storage failed a job after 10 s, though the deadline allows 25 |
| fixed | [`stepping-back-spends-fetches`](stepping-back-spends-fetches.md) | A reader that stepped back cost its chunks a second fetch |
| fixed | [`crawling-disk-fails-reads`](crawling-disk-fails-reads.md) | A disk that crawled failed reads |
| fixed | [`bad-file-stops-all-readers`](bad-file-stops-all-readers.md) | With `--readers`, a few bad files stopped all readers |
| fixed | [`half-hung-readers-fail-reads`](half-hung-readers-fail-reads.md) | Readers on which only some files hung kept getting chunks |
| fixed | [`requests-cross-new-roots-link`](requests-cross-new-roots-link.md) | If the root node is paused as ranks start, all that they want crosses the new root node's link, and they get `EIO` |
| fixed | [`cold-crowd-gives-eio`](cold-crowd-gives-eio.md) | A crowd of scattered reads of cold input gets `EIO`, though the root node's link is enough |
| fixed | [`sparse-file-holds-job-for-its-holes`](sparse-file-holds-job-for-its-holes.md) | A large job waits for every hole of a sparse file |
| fixed | [`software-below-input-has-no-waves`](software-below-input-has-no-waves.md) | Waves do not see software that lies below `--path`, so ranks get `EIO` |
| fixed | [`first-wave-runs-alone-for-minutes`](first-wave-runs-alone-for-minutes.md) | A first wave that goes on reading from idle storage keeps all other nodes waiting |
| fixed | [`advised-deadline-still-holds`](advised-deadline-still-holds.md) | A job that is held for slow reads is advised a `--deadline` with which it is held again |
| fixed | [`env-link-freezes-part-of-live-project`](env-link-freezes-part-of-live-project.md) | One symlink to a tool froze a subpackage of a live project |
| fixed | [`linked-module-loses-to-new-package`](linked-module-loses-to-new-package.md) | A frozen linked script imported live code once its module became a package |
| fixed | [`hollow-file-ends-hold`](hollow-file-ends-hold.md) | A large job was not held for a sparse file with much data |
