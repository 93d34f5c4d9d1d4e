# Which promises were weakened, and which pages disagreed?

An independent tester (a model) listed 26 promises that a7cbcbe9 had dropped or weakened (D), and 26 contradictions in its documents (Y).
Each was checked against the manual, the help text and the [list of bugs](bugs/README.md) at the end of the round that followed. No case was run for this entry.

**Fixed** means that the product changed. **Mended** means that the sentence was wrong, and was corrected. **Weak** means that the product still gives less than was promised, and names the open rows, if it has any.
No promise was weakened to fit a bug.

| | subject | outcome |
|---|---|---|
| D1 | open bugs relabelled as limits | Mended: each row with a fix left to try is `open` again. Weak: most are still open. |
| D2 | `--exclude` beside cached code | Weak, by refusal. `editable-project-cannot-write-results` is open. |
| D3 | a snapshot's ordinary path, with two groups | Fixed for arguments and variables, which gain the prefix or are refused. Weak: `console-script-sees-unnoticed-edit`, `userns`. |
| D4 | `start` and scripts in place, or under `salloc` | Weak, by refusal. No row. |
| D5 | software where user namespaces are forbidden | Weak, by refusal. No row. |
| D6 | mergerfs, and storage of unknown type | Weak: mergerfs is refused, and `server-keeps-attributes-mixes` is open. |
| D7 | locks | Fixed: a shared `fcntl` lock meets a writer's. Weak: exclusive locks are refused; `first-lock-needs-storage`, `lock-follows-its-descriptor`. |
| D8 | heterogeneous jobs and missing groups at a site | Weak: both are refused, and `site-cache-started-by-ssh-lacks-group` is open. |
| D9 | piped jobs, containers' directories, old versions, 9,000 hosts | Weak, by refusal. No row. |
| D10 | the launch memory and the quota | Fixed: the probe is gone (`probe-refuses-other-jobs-write`). Weak: on shared storage, content now needs `TREECACHE_MEMORY_SIZE`. |
| D11 | passes over large input | Fixed: `history-second-shuffled-pass-fails`, `reports-scattered-reads-multiply`. Weak: the five open `input-` rows, `shards-slow-to-pacing-floor`. |
| D12 | over 11,000 different files of software | Fixed: `waves-pile-up`, `root-restart-in-waves-starts-all`, `remembered-launch-has-no-waves`. Weak: `ranks-part-ways-late`, and a site's automatic cache has no waves. |
| D13 | small jobs on storage that reads slowly | Fixed: `unheld-job-overloads-storage`. The known issues keep the three cases that its test of storage misses. |
| D14 | a swap with a new name; copies above the input | Weak: `swapped-clone-with-new-name-mixes`, `swap-with-marker-before-any-subdirectory`, `copies-above-input-spend-fetches`. |
| D15 | securing skips directories that cannot be listed | Weak, since nothing can name their files. No row. |
| D16 | frozen code that runs live | Fixed: `later-program-runs-live-code` is refused. Weak: `program-adds-working-directory`, `deep-linked-code-runs-live`. |
| D17 | hosts that are down; errors after an outage; Flux's mount | Fixed: `unstartable-host-taken-for-down`, `overloaded-errors-outlast-outage`. Weak: `down-hosts-delay-end` (now for every 512), `flux-script-host-keeps-mount`. |
| D18 | huge directories; a directory for each sample | Weak: `core-listed-huge-directory-misses-cost`, `directories-never-freed` (narrowed). |
| D19 | hung reads, Git LFS, a rank's own `srun` | Weak: `hung-name-blocks-output`, `git-fails-in-fresh-lfs-clone`, `rank-srun-private-tmp-finds-no-input`. The 250 hung reads have no row. |
| D20 | a refused step takes two minutes at a site | Weak, unless the centre sets the `TaskProlog`. No row. |
| D21 | bugs moved out of the README | Mended: the README has a line for each silent cause. Fixed: `scale-cut-between-two-racks-fails-job`, `core-new-root-with-other-mounts-fails`. Weak: `core-other-address-drops-pins`. |
| D22 | only the root reads | Mended: the glossary and the promises name readers. They are off by default. |
| D23 | one-node tasks of an array | Weak, by design: caching would add to their load. No row. |
| D24 | disk, threads, unused files, the delay of waves | Fixed: the cache gives the disk back to the job. The others are costs that the manual states. |
| D25 | page reuse; stored paths | Mended: no figure uses page reuse. Weak: `stored-path-leads-to-siblings-view`. |
| D26 | "designed for 9,600 nodes"; the table of outgrown input | Mended: the manual says what has run, and what outgrown input costs. |
| Y1 | three fetches for a file, or for a byte | Weak: a job of several launches has a limit for each. `start` gives its steps one. No row. |
| Y2 | "start in seconds" | Weak: the whole launch takes minutes, and never ran on over 499 machines. The figures say so. |
| Y3 | "only the root reads" | Mended, as D22. A hedged read is the other exception, and the glossary has it. |
| Y4 | "just by adding a prefix" | Weak: that needs a site installation. No row. |
| Y5 | never mixed, truncated or hung | Fixed: a short read ends its reader. Weak: `mixed_versions`, `short_read`, `starved-node-passes-deadline`, `large-read-gets-30s-per-8mib`, and the rows of frozen nodes. |
| Y6 | once, if nothing fails | Fixed: `full-link-fetches-twice`, `slow-storage-makes-readers-fetch-twice`, `checkpoint-makes-input-fetched-again`. Mended: the figures give second fetches, and the ranks that were planned. The known issues have what is left. |
| Y7 | "every run is shown" | Mended: the claim is gone, and the gain of readers is from one group of machines. |
| Y8 | "a few listed exceptions" | Mended: the README lists the causes. |
| Y9 | which pass fails | Mended: all pages say the fourth, and sometimes an earlier one. Weak, as D11. |
| Y10 | "What stops a job" | Mended: it leads to the open bugs that do so too. |
| Y11 | `submit` "runs that version" | Mended: the README and `submit.md` say that this holds for what comes through the cache. Weak, as D3. |
| Y12 | "in its first half hour" | Mended: until the job is secured, which an array's tasks never are. Weak: `new-conda-env-kills-running-job`. |
| Y13 | `--software` or `--in-place` for modules | Mended, in the help and the changelog. |
| Y14 | the error of an exclusive lock | Mended: the promise is for files, and leads to the page with `EBADF` and directories. |
| Y15 | misses cost no traffic | Mended: the architecture names huge directories. Weak, as D18. |
| Y16 | the cap of 16 GiB | Mended in the manual and the help. |
| Y17 | the default of `--cache-memory` | Mended, in the help. |
| Y18 | an upgrade "restarts nothing" | Mended: staff restart the service afterwards. |
| Y19 | one pass in order | Weak: `input-new-root-leaves-readers-behind`. The page now leads to it. |
| Y20 | rows with no script | Mended: the known issues no longer claim one for each, and the list of bugs says which lack one. |
| Y21 | a failure is never "No such file" | Mended: the promises list both exceptions. Weak: `brief-outage-becomes-missing`, `failed-automount-reads-as-missing`. |
| Y22 | signals reach the command once | Mended. Weak: `signals-that-go-keeps`. |
| Y23 | the changelog | Mended: `submit` is under a7cbcbe9, and only the steps that still hold are left. |
| Y24 | old figures | Mended: one set is left, and [the others](final-figures.md#earlier-versions-as-the-manual-had-them) are in the journal. It predates this round's fixes, and says so. |
| Y25 | anecdotes, and counts of operations | Mended. |
| Y26 | readers, waves and securing are missing | Mended in the promises, the glossary and the page on fault testing. `errors.md` leads to submit's messages. |
