# Tests that were made easier

A tester (a model) who made none of these changes judged each by one rule: when a fault test fails, mend the system, and
replace a wrong test only with one as strict. The first four were run in their old form. The rest were only read.

## The four that were run

None has its old form back, since each then fails, always or on a busy machine.

| change | in its old form | verdict |
|---|---|---|
| `both-held-case-removed` (0e41a44c) | Fails in all three layouts: the rank is still there after 120 s. | **Hid [a bug](bugs/dead-front-hung-supervisor-hangs.md).** That is fixed, and the case is restored. |
| `open-files-test-root-only` (fb03a81a) | Passes 20 of 20 alone. It failed beside the same user's other nodes, as in a full run, and that cause remains. | **Still eased.** [The refusal now names the limit](bugs/anchors-use-up-open-files.md), but other tests' nodes would still use that limit up, so `needRoot` stays. |
| `cold-crowd-test-preloads` (d28a1fb1) | Fails: slices move 6,323 MiB, against a bound of 4,840. There is no error and no second fetch. | **Eased.** On cold input, slices save 35% of the traffic, and not half. No open bug's script shows that, or the errors that [the simulation of 1,024 nodes](slices.md) had. To see it, remove `w.preload(input)`. |
| `seeds-test-unbounded` (bf3a0cac) | Passes 20 of 20 by Slurm and by ssh. On two starved cores, 1 launch of 8 fails. | **The old test was wrong:** by design, the launcher tries more seeds after 2 s. The new one is too loose, so `TestTheLauncherTriesMoreSeedsOnlyWhileNoneHasStarted` now counts seeds exactly, on a simulated clock. |

## The others

† marks a verdict from the journal's account of the change, and not from the code.

| change | verdict |
|---|---|
| `TestRecordsThatAreShuffledFileByFileGoByChunks` (13137a22) | **Eased.** Its cache went from 64 to 512 MiB. In a full job a node may now owe only 1/32 of its cache for seeks, so at 64 MiB most reads of its 8 MiB files go by pieces. That is [a cost in operations](fetch-budget.md). |
| `lost-mount-fault-softened` (fc9bc01e) | Sound now. The old fault can no longer be dealt: see `TestAStateCannotShrink`. |
| `whole-node-kill-reordered` (47d4eb2a) | Sound. A mount process that lives a moment longer may rightly answer. The assertions are the same. |
| `hold-rate-measure-changed-twice` (77a0b260, e6554c92) | Sound. The limit is the same, and two new checks cover what the measure leaves out. |
| `cut-off-links-uncounted` (7981554a) | Sound. Such a node only tries to dial. |
| `hang-tests-retimed` (7ad12cdc, fb03a81a) | Sound. The fault now comes when it was meant to, and no limit has grown. |
| `automounter-test-isolated` (d57b1b4f) | Sound. Other tests' mounts undid its set-up. |
| `training-script-skips-exit` | Sound. The abort comes with no cache too. |
| `sweep-waste-bound-raised` (e5774850), `batch-bound-raised` (a34e9cdf) | Looser by design. Both bounds are the product's own constants, so neither test would notice another rise. |
| `holder-hung-front-case-removed` (0e41a44c) | Follows the design, which replaces a hung mount process. |
| `holder-waits-lengthened` (472bdcfb) | **Eased** after a failure. The promised 30 s should be timed from the fault. |
| `file-cost-budgets-raised` (e48c78f6) | **Eased** after a failure, by 20 to 25%. It is no fault test, and a second launch's messages are now bound more tightly. |
| `ended-steps-test-sees-no-peak` (0e41a44c) | **Eased.** A leak still shows, but a peak does not. |
| `centre-stderr-check-narrowed` (db0c8d43) | **Eased** a little. The output is still compared exactly. |
| `submitter-status-no-longer-checked` (85e823a3) | **Eased.** It still checks the status of `srun` and `salloc`, but not that of `sbatch --wait`. |
| `trial-tests-deleted` (a20e569e), `quick-first-stat-test-deleted` (51683e22) | Rightly gone with their code, but **not replaced**: no test was found for how often hedges come, or for recovery from one quick `stat`. |
| `tests-that-skip-themselves` | The skip in `frozen_test.go` is sound. That in `copy_test.go` is **too wide**: any failure to mount passes. |
| `race-detector-leaves-tests-out` | **A gap.** It sees nothing of the mount, the supervisor or the launcher. |
| `faults-that-no-test-names` | **A gap** in CI. Each was since run once at e34cd6ba, with no violation: `storage-fail`, `reboot-one`, `hang-front`, and `run --only starved-node`. |
| `open-bug-scripts-out-of-ci` (b0de9e46), `open-rows-without-scripts` † | **Gaps** when this was judged. Each open bug needs a test that CI runs. |
| `fixed-bug-scripts-deleted` † (f0669990, 8bf4d7d6) | **Eased** for the five bugs that have remains. |

## Tests that fail now and then

All are judged from the journal, and none was run again. Later passes clear none of them.

| tests | verdict |
|---|---|
| `struck-test-ran-other-code` | A wrong answer with no proved cause, and so the worst. Suspect the product. |
| `reboot-members-fails`, `tiny-caches-passes-deadline`, `storage-fail-seed-7302` | The product broke a promise. Keep the seeds and limits. |
| `crowd-deadline-test-fails`, `overlapping-runs-test-fails` | Probably the open bugs `starved-node-passes-deadline` and `description-never-came`. Keep the tests. |
| `handover-test-passes-by-timing` | **Too easy.** Its one moment misses a time at which the product breaks the bound. |
| `waiters-test-ends-late` | The product was mended, with a test. |
| `holder-kill-test-fails` | Its fix is only reasoned, and the longer waits would hide a return. |
| `nfs-cases-time-out` | At least once the set-up's fault. |
| `struck-test-finds-no-front`, `large-file-grants-test-fails`, `slurmctld-unreachable`, `four-full-runs-each-failed` | No cause is known, so there is no ground to change a test. |

## Tests that later fixes made easier

An independent tester (a model) judged these by reading. None has been restored.

| test | verdict |
|---|---|
| `assertRemembered`, `stamps_test.go` | Their budgets grew by the new stats of directories. Nothing keeps the old budgets for NFS or Lustre. |
| `TestWhatAFileCostsByThePrefix` | Its budgets are 6.2 and 3.8 operations, where 3.6 and 1.9 are measured. |
| `TestFilesStayReadableAfterAnAncestorIsRenamed` | On FUSE it now expects `ESTALE`. |
| the test of a passing denial | What it expects of the first fetch is reversed, and its local half is narrower. |
| `strangers_test.go` | The half with a home that cannot be written lost `-q`. |

## Races in the tests

| test | what could fail it by chance | change |
|---|---|---|
| any at the test centre | Slurm's controller died once, with no message, before its first job. That did not repeat in 1,090 short centres. | Such a centre is built once more. That is a rerun, so it applies only if no job had begun. |
| those that hang a process | Their cleanup killed an ID that another process or thread may have had by then. That may be what the controller died of. | They hold a pidfd. |
| `TestNoWritePassesTheViewByALinkOrBesideAnOpenFile` | It used links before the view had seen them. Seen once. | It waits for them. |
| `TestRanksThatAreStruckInMidSearchRunNoOtherCode` | It demands that storage's outage fails a search, and as few as 6 of 320 failed. | The outage lasts until one has. |
| those that plan a job on loopback | A port was chosen, closed, and used later. | It stays reserved. |
| two that strike a third node | Its cache may not have been up. | They wait for it. |
| those in the NFS guest | One takes 150 to 190 s, and its guard against hangs was 360 s. Beside a second full run and heavy cases, it went three times slower and was ended in its last stage. | The guard is 720 s. That is **looser**, though it bounds no promise. |
