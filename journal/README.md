# Journal

Each entry records one decision or check: the problem, the options with their numbers, and what failed. Entries describe the code
as it was when they were written, and [the manual](../README.md#manual) describes it now. Commit edae2e4 is the last of the first design, 3764adb of the second, and 4be865c of the third.

[The list of bugs](bugs/README.md) has a file for each that was worked on, and [the promises](promises.md) are those that testers checked 4be865c against.
[Admitted limits](admitted-limits.md) says what became of each place where they fell short of the brief.

## Words

Older entries use the names that the code had then. [The renames](one-vocabulary.md) has the list, and says where each folder went.

## What exists today

Each gain was measured as its entry says, most of them in single runs. The tables after this one list all entries, and their last column names what is gone.

| mechanism | what it gains by itself | the test that guards it | entry |
|---|---|---|---|
| **What is cached** | | | |
| the program, or its `#!` interpreter, runs from under the prefix | the real `import` costs a node that is not the root 3 operations; the root does 12,512 | `TestTheREADMEsLinesReadARealEnvironmentOnlyOnce`, `TestWhichPathsGainThePrefix` | [only-the-program](only-the-program.md) |
| small venvs in `.treecache-scripts` | a venv's base: all of its modules in place of none | `TestAVenvAndItsBaseAreFoundAndNeedNoNamespace` | [installed-only](installed-only.md), [finding-software](finding-software.md) |
| installers, Julia, R and an environment that leads to the user's source stay on storage | right results; speed not measured | `TestWithNoFlagOnlyTheProgramsEnvironmentIsCached`, `TestJobsThatLookAroundTheirEnvironmentAreTheSameWithAndWithoutTheCache` | [only-the-program](only-the-program.md), [ordinary-jobs](ordinary-jobs.md) |
| `PIP_USER=0` | pip fails, where it would install in `~/.local` | `TestPipInstallByACachedPythonFailsAndLeavesHomeAlone` | [only-the-program](only-the-program.md) |
| `--software` by the prefix: program, script, search paths | a project costs a node no more than `srun true`, and 0 with `--chdir` | `TestAProjectCostsANodeNoMoreThanSrunTrue` | [installed-only](installed-only.md) |
| `OPENSSL_CONF` and `PYTHONUSERBASE`, with `--software` | 3 operations a node for OpenSSL; 7 in place of 4 for a venv without the other | the two tests above | [only-the-program](only-the-program.md) |
| `--software` in place: mount point, shell script, or ELF headers that name the tree | a module's MPI program behind a wrapper: 0 operations a node in place of 76 to 90 | `TestAModulesMPIProgramBehindAWrapperCostsTheOtherNodesNothing`, `TestANamedTreeGoesInPlaceWhereThePrefixIsNotEnough` | [only-the-program](only-the-program.md) |
| `mpirun`'s daemons start as ranks | 0 operations a node with it; not measured without | `TestAModulesMPIProgramBehindAWrapperCostsTheOtherNodesNothing` | [only-the-program](only-the-program.md) |
| a step checks its environments' install directories | the new version after `pip install` | parity job install_between | [only-the-program](only-the-program.md) |
| a step and the report name changed files of `--software` | a warning; not measured | `TestAChangeToWhatSoftwareServedIsToldAtTheNextStepAndTheEnd` | [installed-only](installed-only.md) |
| one suggested line that covers what is left | not measured | `TestALaunchPrintsOneLineThatLeavesNothingOnStorage`, check in find_test.go | [only-the-program](only-the-program.md) |
| `srun`, `mpiexec` and `mpirun` shims | a script's ranks are cached | `TestACondaEnvironmentIsFoundAndNeedsNoNamespace` | [finding-software](finding-software.md) |
| `sbatch` and `qsub` shims, with a flag | a submitted job gets real search paths; not measured | `TestASubmittedJobGetsRealSearchPaths` | [finding-software](finding-software.md) |
| the bind in a namespace, its guard and outage watch | not measured again | e2e/inplace_test.go, e2e/outage_test.go | [guarded-bind](guarded-bind.md) |
| sampling what ranks read around the cache | the report's `bypassed` row; not measured | `TestTheReportNoticesManySmallFilesReadAroundTheCache` | [report](report.md) |
| **Errors** | | | |
| the front tells the supervisor of an error before the rank has it | a swallowed error gives status 1, not 0 | `TestEveryCommandFailsIfARankSwallowedAnError` | [errors-fail-the-job](errors-fail-the-job.md) |
| telling read-ahead from what a program waits for | no job fails for an error that nobody saw | `TestWhichErrorsFailAJob` | [errors-fail-the-job](errors-fail-the-job.md) |
| ranks enrol, and hosts say when they are occupied | a lost mount or host fails a job only under ranks; costs a rank 1.5 ms of CPU | `TestAMountThatDiesFailsTheJobOnlyUnderRanks`, `TestOneHostOfManyFailsAJobOnlyIfItsRanksWereHarmed` | [errors-fail-the-job](errors-fail-the-job.md) |
| a cut-off agent keeps its news | a lost ssh connection fails no job and hides no error | `TestRanksKeepTheirCacheWhenOnlyTheWayToTheLauncherIsLost`, `TestAnErrorFailsTheJobThoughTheWayToTheLauncherIsLost` | [errors-fail-the-job](errors-fail-the-job.md) |
| killing a rank that cannot get code | the next match on a search path never runs | `TestCodeThatChangedIsNotPassedOver`, `TestWhoIsKilledForAFailureInSoftware` | [errors-fail-the-job](errors-fail-the-job.md), [failed-searches](failed-searches.md) |
| replacing a front on its connection | ranks wait 0.06 to 0.2 s, where the job failed | `TestRealImportsOutliveMountProcessAfterMountProcess`, `TestWhatARankHoldsOutlivesItsMountProcess` | [new-fronts](new-fronts.md) |
| the tether | with all of a node's processes killed at once, a rank saw an error in 0 of 40 runs, against 20 of 20 | `TestNoCallFailsWhenAllOfANodesProcessesAreKilledTogether` | [dead-fronts](dead-fronts.md) |
| the lifeline, and the supervisor's search for ranks | children outside a rank's group stop too, whichever of the two is lost | `TestNoRankRunsAnotherProgramWhicheverOfItsNodesProcessesAreLost` | [dead-fronts](dead-fronts.md) |
| the alarm for an overdue call | a read under a hung front ends at 27 s, not 36 | `TestACallThatHasWaitedLongEndsInTimeThoughTheMountProcessHangs` | [errors-fail-the-job](errors-fail-the-job.md) |
| one deadline for all of a call's requests | calls end within 30 s; gain not measured again | `TestNoCallOfACrowdOnOverloadedStoragePassesTheDeadline`, mount/deadline_test.go | [call-deadline](call-deadline.md) |
| replacing and resuming a node's processes | a cache process's death, stop or hang costs only time | `TestRanksOutliveFaultsInTheirNode`, `TestRanksOutliveAStopOfTheSupervisorAndBothItsChildren` | [supervisor](supervisor.md) |
| leaving a cache process that a stalled disk keeps from ending | data in about 5 s, not EIO | `TestACacheProcessIsReplacedWhileItsDiskIsStalled` | [errors-fail-the-job](errors-fail-the-job.md) |
| raising ranks' OOM score | a rank scores above the node's own processes; no real shortage tried | `TestTheOOMKillerPrefersARankToTheNodesOwnProcesses` | [errors-fail-the-job](errors-fail-the-job.md) |
| refusing a host where another user has the stable prefix | no saved path leads to that user's files | `TestNoRankStartsWhereAnotherUserHasMadeTheStablePrefix` | [errors-fail-the-job](errors-fail-the-job.md) |
| a read ends with the oldest call that waits for its pages | 15.2 to 10.5 s, at a patience of 10 | `TestACallThatOnlyWaitsForOthersRequestsEndsInTime` | [call-deadline](call-deadline.md) |
| **The start** | | | |
| seeds, and a tree down which hosts fetch the program and the description | the launcher sends 37 MB to 90 hosts over ssh, not 1,056; a full or private `/tmp` stops no other host | `TestTheLauncherSendsTheProgramOnlyToSeeds`, `TestANodeWithAFullDiskIsNamedAndLeftOut`, `TestHostsBelowADeadPausedOrWrongOneGetTheProgramAndTheJob` | [start-down-a-tree](start-down-a-tree.md) |
| a roll call inside the agents' step | a link that drops costs its node and 1.5 s, not the launch | `TestALinkThatDropsDuringTheStartCostsOnlyItsNode` | [start-down-a-tree](start-down-a-tree.md) |
| a step outwaits its late tasks beside a spare | 20,000 hosts with one task in 100 late start after 2 s; before, never | `TestEveryLiveHostGetsOneAgentThoughEachStepHasLateTasks` | [branches](branches.md) |
| hosts of `ssh` and Flux start each other | the launcher of 20,000 holds 75 descriptors, not 60,000 | `TestTheLauncherOfALargeJobHoldsFewThreadsProcessesAndDescriptors`, `TestAPBSJobsHostsStartEachOtherAndOutliveTheirHead` | [branches](branches.md) |
| going on without hosts after 2 s of no progress | a dead node costs 2 s, not the timeout | `TestADeadNodeDoesNotHoldUpTheStart`, `TestRanksOfASlowNodeWaitForItsCache` | [launching](launching.md) |
| agents choose their ports | two jobs on a node never clash | `TestTwoJobsShareNodesAndEvenAskForOnePort` | [launching](launching.md) |
| agents outlive a lost launcher; sweeping of abandoned directories | ranks keep their cache; nothing blocks the next job | `TestRanksKeepTheirCacheWhenOnlyTheWayToTheLauncherIsLost`, `TestWhatSIGKILLLeavesIsSweptByTheNextJob` | [launching](launching.md) |
| no step for a batch job of one node | start 0.42 s to 0.14 (as of f01e521) | testbed/slurm/start-time only | [start-at-scale](start-at-scale.md) |
| choosing the fastest network that works | not measured | `TestNodesTakeTheFastestNetworkThatWorks`, `TestOneHostInAHundredMayLackTheFastestNetwork` | [start-down-a-tree](start-down-a-tree.md) |
| the lobby: 256 unproved connections a port | bounds what strangers cost; not measured | `TestSilentConnectionsAreBoundedAndKeepNobodyOut`, `TestAStrangerIsNeitherReadNorAnswered` | [start-down-a-tree](start-down-a-tree.md) |
| patience with late relays in the first pre-vote | 588 links at the root to 83, of 9,625 simulated nodes | `TestNodesThatStartOverSecondsCostNoNodeManyLinks` | [costs-that-grow](costs-that-grow.md) |
| probing no other machine while a node's own has a parent left | 606 links on a node to 89, of 9,625 simulated nodes, 77 to a machine | `TestNodesWhoseParentsAreLateDoNotRushOtherMachines` | [twenty-thousand](twenty-thousand.md) |
| announcing a machine's nodes together | the last of 77 is ready in 1.8 s and not 3.8; ranks end no sooner | `TestNodesAreAnnouncedTogetherButDoNotWaitForOneThatIsStuck` | [twenty-thousand](twenty-thousand.md) |
| status merged at each hop | no hop grows with the job; not timed | `TestASummaryThatIsMergedOnItsWayUpIsThatOfEveryNodesStatus` | [costs-that-grow](costs-that-grow.md) |
| timer slack where nodes outnumber cores | 231 nodes on 12 cores: 33.9 s to 27.0; nothing with one node a machine | `TestOnlyTheChildThatAsksHasMoreTimerSlack` | [costs-that-grow](costs-that-grow.md) |
| reading imports from `.pyc` files, 3.9 to 3.15 | not measured this round | `TestOnlyImportsThatAlwaysRunAreFound` | [prefetch](prefetch.md), [start-down-a-tree](start-down-a-tree.md) |
| **Storage and the root** | | | |
| a proof for each 64 remembered names | a node's CPU in a second launch: 30 s to 24 | `TestOnlyWhatHasChangedIsAnItemOfItsOwn`, `TestWhatOneRootHasProvedHoldsOnEveryNodeUnderTheNext` | [proofs](proofs.md) |
| checks by a few workers, earliest deadline first; a rank's stat passes its directory's others | second launch 20 ms away: 12.3 s to 9.3; `import` waits 0.6 s at gates, not 1.2 | `TestALargeDirectoryIsValidatedEarlyEnoughToKeepStorageFull`, `TestAnUrgentStatPassesADirectorysOthersAndIsAsFresh` | [prover](prover.md) |
| no stat after a listing that is as before | full second launch: 47,500 operations for 50,100 | `TestAListingThatComesOutAsBeforeNeedsNoStat`, `TestAKnownListingDoesNotVouchForOtherNames` | [known-listings](known-listings.md) |
| S2 for the first 512 MiB of a memory | a first `import` compresses for 0.9 CPU s, not 2.6 | `TestOnlyASmallShareOfAMemoryIsCompressedLightly` | [first-import-cpu](first-import-cpu.md) |
| as many followers of imports as storage's distance needs | a first `import` waits 1.8 s, not 3.5 | `TestAScriptsImportsAreFetchedAndWarmed`, which does not check their number | [first-import](first-import.md) |
| the heads of stripes compress software, and the memory takes their frames | first launch: a node receives 2.8 GB for 6.5, and its cache process takes 25 CPU s for 45 | `TestTheNodeBelowTheRootCompressesWhatNoRankWaitsFor`, `TestOnlyWhatAMemoryWillTakeIsToBeCompressed` | [compressed-items](compressed-items.md) |
| software goes to disk past the page cache | with compression, 6.4 GiB of page cache for 9.3 | `TestCompressedSoftwareGoesPastThePageCacheAndComesBack` | [compressed-items](compressed-items.md) |
| joining small segments | a long launch keeps its memory | `TestALongLaunchKeepsAllThatItHasWritten` | [scribe](scribe.md) |
| the scribe: the last node writes the memory | the root's cache process takes 12 CPU s a GB of stack for 29 (two sittings) | `TestLaunchesRememberTheirSoftwareButNeverServeItStale`, `TestAWriterThatWasCutOffMissesNothing` | [scribe](scribe.md) |
| a memory, proved by one forced lookup a file | full stack: 133,000 operations become about 45,000; `import` 12,500 become 5,400 | `TestSecondLaunchCostsOneOperationAName` | [remembered-launches](remembered-launches.md), [memory-as-snapshot](memory-as-snapshot.md) |
| a centre's snapshot as segments of the memory | a first launch reads no content, and is never stale; time not measured | `TestACentresSnapshotIsCheckedFileByFile`, `TestACentresSnapshotDoesNotServeWhatHadJustChanged` | [scribe](scribe.md) |
| the root replays the trace | not measured alone | `TestTheRootFollowsATraceWithTheItemsThatNodesWillAskFor` | [keeping-storage-busy](keeping-storage-busy.md) |
| the roster of what all nodes used | second launch of `mixed` on 4 nodes: 3,900 operations for 6,300 | `TestOnlyAJobOfSeveralNodesFollowsWhatAllOfThemUsed` | [keeping-storage-busy](keeping-storage-busy.md) |
| one stat of a directory at a time | second launch of 10,000 files: storage done at 7.1 s for 10.5 (floor 5.7) | `TestADirectorysStatsWaitForEachOtherUnlessARankWaits` | [keeping-storage-busy](keeping-storage-busy.md) |
| no early listing of packages when there is a trace | 435 operations become under 50 on an uncompiled venv of 200 packages | `TestALaterLaunchProvesOnlyWhatItsProgramUses` | [keeping-storage-busy](keeping-storage-busy.md) |
| early listing of uncompiled packages, with no trace | no error when they are compiled mid-job | `TestCompilingAVenvDuringTheJobBreaksNoImport` | [pins-at-planning](pins-at-planning.md) |
| the backlog: idle bytes bounded by what keepers confirm in a second | with 64 calls, full first launch: storage done at 75.5 s for 88 | `TestIdleChunksMayBeAsManyAsReplicasConfirmInASecond`, `TestAPreloadGoesNoFasterThanReplicasTakeIt` | [keeping-storage-busy](keeping-storage-busy.md) |
| windows that follow delay and rate | storage 20 ms away: 0.47 to 4.4 GB/s | `TestOneJobGetsAllOfAnIdleServer`, `TestTheHoldFillsFarStorageThatHasNoLimit` | [one-window](one-window.md) |
| yielding to a standing queue, and draining by the time of day | a bystander on busy storage: 846 to 201 ms | `TestABystanderWaitsLittleLongerThanBesidePlainReaders` | [one-window](one-window.md) |
| merged reads | with requests of 4 MiB: 1,232 operations to 473 | `TestAdjacentChunksAreOneRequestAndNoOthersAreRead` | [one-window](one-window.md) |
| packs and checks that a node's jobs share | 16 array tasks: 25,300 operations to 16,300 | `TestJobsThatRunAtOnceFetchEachPackOnce`, `TestJobsOnANodeShareChecksButSeeEachChangeBeforeTheirInstant` | [many-jobs](many-jobs.md) |
| reads of one file together, sharing one stat | 1.08 operations a chunk for 2 | `TestReadsOfOneFileAreAdmittedTogetherAndNoneIsPassedOverForLong`, `TestReadsThatEndDuringAStatShareOneThatFollowsThemAll` | [shared-proof](shared-proof.md), [storage-operations](storage-operations.md) |
| rounds of looks above answers, on FUSE | 10,000 files: a first launch 63,500 operations to 39,000, a second 42,300 to 13,600 | `TestWhatADeepStackCostsStorage`, `TestASwapIsNotHiddenByAnotherAboveItDuringTheRound` | [shared-looks](shared-looks.md) |
| batches across urgencies, and 48 reads to a stat on busy storage | shards at storage's cap: 1.23 operations a chunk to 1.10 | `TestADemandLetsABatchEndUnlessStorageIsSlowOrItHasNoCompany`, `TestEvenUrgentReadsFillLargeGroupsWhileStorageIsBusy` | [root-bulk-path](root-bulk-path.md) |
| a shard is taken to be as long as the last two | storage 20 ms away: 12.5 s to 11.9 | `TestAShardIsTakenToBeAsLongAsTheShorterOfTheLastTwo` | [root-bulk-path](root-bulk-path.md) |
| a large job's cold shards go to keepers by a proxy | traffic on 200 nodes: 7 times to 4 (simulated) | `TestColdShardsOfALargeJobLeaveTheTrees` | [root-bulk-path](root-bulk-path.md) |
| a chunk's source may relay it | a stream after a hand-over: 3% on average, and up to 21% (simulated) | `TestNoNodeFallsBehindAStreamOnceTheRootHasHandedOver` | [root-bulk-path](root-bulk-path.md) |
| the root passes over a keeper or head with a long queue | shards on 8 small machines: 30.2 s to 26.4 | `TestTheRootKeepsItsQueuesEven`, `TestShardsGoRoundAHeadThatCrawls` | [root-machine](root-machine.md) |
| a socket's unsent bytes follow its rate; Reno from the first packet | the root: 2.45 CPU seconds a GB to 2.18; shards: 26.7 s to 24.8 | `TestASocketTakesMoreOnlyWhileItsConnectionIsFast`, `TestConnectionsHaveRenoFromTheirFirstPacket` | [root-machine](root-machine.md) |
| short shards leave the trees, and go round a weak proxy | 125 simulated nodes: 25.3 s to 21.8, and 34.5 to 26.0 | `TestShortShardsThatAreReadAsSlicesLeaveTheTreesToo`, `TestShardsGoRoundAWeakProxy` | [traced-launch](traced-launch.md) |
| a rank that follows its neighbour gets a full window | 16 simulated nodes: 60.5 s to 54.1 | `TestAShardThatBeginsWhereAnotherRankHasEndedGetsItsOwnWindow` | [traced-launch](traced-launch.md) |
| reserved grants | 1,979 chunks a second for 1,200 on 256 simulated nodes | `TestFetchesPrepareInTimeButNotFarAhead`, `TestTheHoldFetchesAsFastAsStorageAndTheRootsLinkAllow` | [reserved-grants](reserved-grants.md) |
| one walk: preload, hold and head start | no read passes its deadline in a large job; the head start takes a simulated launch from 11.98 s to 10.04 | `TestRanksAreHeldUntilTheSlowerOfStorageAndLinksCanBringTheRestInTime`, `TestTheHoldOutlastsAFailureOfStorageWheneverItBegins` | [input-while-loading](input-while-loading.md), [hold-through-failures](hold-through-failures.md) |
| one copy from storage's buffer into the arena | not measured alone; storage to arena is 0.5 CPU s a GB | none: every read checks the result | [keeping-storage-busy](keeping-storage-busy.md) |
| NFS: a listing brings the attributes (`ListingFor`) | 104 calls for 1,550 on a cold client | `TestSnapshotRuleAndMemoryOnRealNFS` | [remembered-launches](remembered-launches.md) |
| kept descriptors of directories | 2.98 operations a file for 4.34 | `TestEachItemCostsItsLeast` | [storage-operations](storage-operations.md) |
| **Links and routing** | | | |
| stripes in which no machine sends more than it receives | 21.6 to 19.9 s on 24 namespaces; one stripe runs at half the speed | `TestANodeForwardsNoMoreThanItReceives`, `TestASharedInputEntersEachNodeOnceAtLinkSpeed` | [even-trees](even-trees.md) |
| relays for a parent with a backlog | 41% to 98% of the mean uplink (simulated); 70 to 43 s on 16 uneven namespaces; costs 0.65 s once on equal 100 MB/s links | `TestAStreamMovesAtTheMeanOfUnevenUplinks`, `TestARelayWaitsForItsOwnCopyOnlyFromTheCommonParent`, `TestTheParentIsAskedAgainIfARelayRefusesOrCrawls` | [relays](relays.md) |
| a rank hurries the search that it joins | no 2 s stall behind a keeper's copy; not measured apart | `TestARankHurriesTheSearchThatItJoins` | [relays](relays.md) |
| a parent holds a chunk until its children have asked | a slow node's chunks from keepers: 61% to 11% (simulated) | `TestANodeThatFallsBehindStaysWithItsParents`, `TestAChunkThatIsOwedToAChildOutlastsTheStream` | [relays](relays.md) |
| a small machine's root may lead its keepers by 128 MiB | 61% to 76% of a link (simulated); within the noise on real machines | `TestAStreamIsNotPacedByTheMemoryOfASmallMachine` | [relays](relays.md) |
| AES-GCM records of 256 KiB after the TLS handshake | 1.75 to 1.2 CPU s a GB for a hop | `TestRecordsOfAnySizeAreHiddenAndComeWhole`, `TestARecordPassesOnlyUnchangedOnceAndOneWay`; speed by `BenchmarkHop` | [records](records.md) |
| a large item goes in parts | what is urgent waits for 256 KiB of it, not 1 MiB; not timed | `TestWhatIsUrgentPassesBetweenThePartsOfALargeItem` | [stream-costs](stream-costs.md) |
| a busy disk is passed over for a chunk's keepers | a late node with a slow disk: 40 s for 56 | `TestAChunkOnABusyDiskIsSoughtAtItsReplicasAndThenReadThere`, `TestALastCopyThatAPeerSendsAgainKeepsItsBlock` | [busy-disk](busy-disk.md) |
| Reno, and at most 256 KiB unsent in a socket | Reno: 13.6 to 10.9 s; the limit: a tenth on small machines against a send buffer, and 3% slower on one shaped link | none (socket options) | [capped-links](capped-links.md), [relays](relays.md) |
| a link sends what is due first | 10.7-11.3 to 10.6-10.8 s; no demand waits behind read-ahead | `TestItemsGoInTheOrderInWhichTheyAreDue`, `TestMessagesPassABacklogOfItems` | [capped-links](capped-links.md) |
| items are sent straight from the arena | 1.3 to 0.3 MB a busy link; 8% of CPU | `TestALinkThatWaitsHasCopiedOnlyTheStartOfAnItem`, `TestAnItemThatWasTornWhileItWasSentIsSentAgain` | [crowds](crowds.md) |
| the top of a tree refers what is not popular to its keepers | shards come at 73 to 83% of all links, not through 8 heads | `TestCachedShardsComeAtHalfOfAllLinksOrMore`, `TestACachedInputThatAllNodesReadStillComesThroughTheTrees` | [referrals](referrals.md) |
| only nodes with over sqrt(N) below them refer | most peers at 9,600: 1,568 to 62 | `TestACrowdNeverConvergesOnOneNode` | [crowds](crowds.md) |
| a trickle is served and not referred | not measured | none of its own | [referrals](referrals.md) |
| proxies on the way to keepers | at most about 300 peers at 9,600 | `TestShuffledSmallFilesNeedFewPeers`, `TestACrowdThatRereadsWhatItHasEvictedGoesThroughProxies` | [referrals](referrals.md) |
| one window type with priorities, for stripes, keepers and prefetches | keepers: 8.2 to 5.9 s for shards; prefetches: a slow link's longest call 25.7 to 23 s | `TestEachPriorityHasTheRoomThatEarlierOnesLeave`, `TestAMountProcessesIdleRequestsYieldToItsOthers`, `TestPrefetchesDoNotKeepARankWaitingOnASlowLink` | [referrals](referrals.md), [slow-links](slow-links.md) |
| hedges, from a budget of bytes | a parent that only answers pings is left after 2 s; overload is not multiplied | `TestAParentThatAnswersOnlyPingsIsLeft`, `TestOverloadIsNotMultipliedByHedging` | [referrals](referrals.md) |
| a rival tries the step that holds the root up | a root on a fifth of a core: a launch takes 6 s for 14; stalled storage moves no root | scenarios starved-root, lagging-storage, reads-hang, mount-hang | [bad-root](bad-root.md) |
| a slow link is found by padding, and its node steps back | one link of ten five times slower costs healthy nodes 1.1 to 1.3 times | `TestPaddingShowsThatALinkHasRoomAndSparesAnIgnoredPeer`; scenarios crawling-root, equal-links | [comparing-uplinks](comparing-uplinks.md), [relays](relays.md) |
| a request that is queued again is no repeat | it is not dropped by a new process | `TestARequestThatWasQueuedAgainIsNoRepeat` | none |
| **Copies and the ledger** | | | |
| two counted copies, placed as a chain | root and a standby rebooted ten times at 31%: 117 refetches to 0 (simulated) | `TestWhereTwoCopiesFitLosingOneNodeAtATimeCostsNoFetch` | [counted-copies](counted-copies.md) |
| copies ranked by fetches left; four of an item with none | three nodes rebooted at once at 40%: errors to none (simulated, with the row above) | `TestLosingSeveralNodesAtOnceAgainAndAgainCausesNoError`, `TestAnItemOnItsLastFetchIsKeptByAllItsReplicas` | [counted-copies](counted-copies.md) |
| a node that has rebooted twice is offered copies last | `reboot-one`: 14 errors to none (with the rows above) | `TestANodeThatKeepsRebootingLosesLittleAndThenNothing` | [counted-copies](counted-copies.md) |
| an item with no fetch left forces room on a trusted node | `reboot-one`: errors in 3 of 3 runs to 0 of 15 | `TestAnItemWithNoFetchLeftIsNotLeftToANodeThatKeepsRebooting` | [counted-copies](counted-copies.md) |
| mending when a partner changes, repeated once; retrying short items | not measured | `TestReplicasMendCopies`, `TestAHealedJobIsWhole` | [keepers](keepers.md), [counted-copies](counted-copies.md) |
| first copies give way, those in use last | a set read after a stream: 50 to 107 errors to none | `TestDataReadOnceGivesWayToDataInUse`, `TestDataInUseOutlastsAStream` | [room](room.md) |
| the root renews the chunks where shards meet | a second fetch in 3 runs of 4 to none of 8 | `TestChunksWhereShardsMeetAreFetchedOnceThoughTheirReadersAreFarApart` | [shard-edges](shard-edges.md) |
| a second chance for chunks that ranks have not finished | 30 to 73 refetches to 0 to 4 in 12 GB | none in the simulation | [one-pass](one-pass.md) |
| a congested keeper passes fresh copies on | not measured alone | `TestOneCrawlingLinkDoesNotHoldUpAStream`, `TestAHoldFillsTheRootsLinkAndCarriesEachCopyOnce` | [direct-hold](direct-hold.md) |
| a walk's items go straight to their keepers | hold on 16 machines: 3.26x to 1.9x the input, 34.6 s to 27.6-29.2 (2.17x on later code); on 125, 4.4x to 2.17x | `TestAHoldFillsTheRootsLinkAndCarriesEachCopyOnce`, `TestAHoldOfALargeJobNeedsFewConnections` | [direct-hold](direct-hold.md) |
| the root keeps what no keeper takes | not measured | `TestItemsAreKeptWhileAWholeStretchOfTheRingIsLost` | [keepers](keepers.md) |
| compaction, off the node's lock, copying before it frees | not measured | `TestAFewSmallLastCopiesDoNotHoldWholeSegments`, `TestALastCopyIsNeverAbsentWhileItIsMoved` | [room](room.md), [counted-copies](counted-copies.md) |
| one census at a time before last fetches | 300 items on 400 nodes: 77,559 messages in all, where a survey each would be 240,000 alone | `TestManyItemsOnTheirLastFetchShareTheSearchOfTheJob` | [counted-copies](counted-copies.md) |
| no last fetch unless most nodes could keep it | not measured | `TestAFewNodesThatAreCutOffWithTheRootDoNotSpendLastFetches` | [keepers](keepers.md), [room](room.md) |
| a ledger on which every node votes | any majority carries on | `TestAnyMajorityCarriesOn` | [ledger-majority](ledger-majority.md), [ledger-one-quorum](ledger-one-quorum.md) |
| grants reserved while fetches queue | see the entry | `TestAGrantWaitsOnlyIfItsReservationIsNotCommitted` | [reserved-grants](reserved-grants.md) |
| refunds of a deposed leader's unused grants | a healed cut costs no unmade fetch | `TestAHealedJobHasLostNoFetch` | [ledger-majority](ledger-majority.md) |
| the log moves into the process while /dev/shm is full | three fetches spent in 0.06 s, to none | `TestAFullFileSystemOnAnyNodesCostsNoFetchAndNoRoot` | [full-shm](full-shm.md) |
| the ledger replies over the link that asked | most connections at 9,600 simulated nodes: 669 to 115 | `TestNoNodeHasMoreThanAFewHundredConnections` | [direct-hold](direct-hold.md) |
| judging peers by pings, only while waited for | a paused parent costs under 1 s | `TestWhatAFaultCostsALaunch` | [recovery](recovery.md) |
| handing over when the root's mount fails | slowest call 3 s | tcfault scenarios mount-hang, mount-fail | [root-succession](root-succession.md) |
| **Reading input** | | | |
| the root's sliding window over fetches (`root/readers.go`, `client/recent.go`) | 8 nodes at their own paces: 768 MiB fetched and no error, for 2,150 MiB and EIO | `TestNodesReadAnInputThatOutgrowsTheCachesOnceEachAtItsOwnPace` (sim and e2e), root/readers_test.go | [slowest-reader](slowest-reader.md) |
| pieces down to 4 KiB, once scattered files outgrow the caches | each 32 KiB record once: 1.1 to 1.4 times the input fetched, and no EIO | `TestNodesReadEachSmallRecordOfAnInputThatOutgrowsTheCachesOnce`, `TestShuffledRecordsGoByPiecesOnceTheirChunksWouldNotFit`, `TestAPageIsFetchedThreeTimesInAllWhateverPiecesItIsIn` | [slowest-reader](slowest-reader.md) |
| a stream's window, a multiple of what it has read; less in libraries and past shards' ends | `import`: 188 waits for 269 (an earlier figure) | `TestTheWindowGrowsWithTheStreamUpToItsLimit`, `TestLessIsFetchedAheadInALibrary`, `TestInALargeJobLittleIsFetchedPastTheEndsOfShards` | [read-ahead](read-ahead.md) |
| after waste, fetch only to where earlier streams ended | not measured on machines; bounds waste to an eighth | `TestTheStartsOfManyFilesWasteLittleAndSlowNoLaterStream`, `TestWrongGuessesLeaveRoomForWhatRanksUse` | [one-stream](one-stream.md) |
| fetch the rest of a small file after many seeks | `random`: 2.1 s for 4.3 (an earlier figure) | `TestSeeksAllOverAFileFetchItOnce` | [read-ahead](read-ahead.md) |
| one thread pages a stream, and on four cores the reader answers it | one node: 2.1 CPU s a GB for 2.5; 4 to 11% on separate machines | `TestSpareThreadsGetOrdersOnlyFromABacklog`; none for the reader's part | [fewer-wakeups](fewer-wakeups.md) |
| a run may grow backwards, or by even steps | `memcpy` from a mapping: 1.6 s for 6.2; `strided`: 0.8 for 1.4 | `TestAMappingThatIsCopiedInBlocksIsPagedLikeAStream`, `TestStridesAreFetchedAheadAndNothingBetweenThem` | [slices](slices.md) |
| a keeper serves slices of its chunk | `random`: half the bytes, and 10.4 to 11.8 s for 13.1 | `TestScatteredReadsDoNotCarryTheWholeFileToEachNode`, `TestSlicesOutliveALostNode` | [slices](slices.md) |
| the helper reads a stream's window into the page cache | 12 GB on one large node: 10 and 12 s for 24 and 29 (a busy machine) | `TestAStreamCostsItsRankFewRequestsAndBoundedMemory` | [one-stream](one-stream.md) |
| pages are dropped behind a stream, once | 4 GB on 16 machines: 12 s for 14 (an earlier figure) | `TestPagesAreDroppedBehindAStreamAndCanBeMappedAgain`, `TestAPageIsDroppedOnlyOnce` | [streams](streams.md), [fresh-memory](fresh-memory.md) |
| direct writes of chunks to the disk tier | 0.25 CPU seconds a GB for 1.0 | `TestOnlyChunksThatAreUnlikelyToBeReadBackGoPastThePageCache` | [one-stream](one-stream.md) |
| the page cache takes a burst on a slow disk | not measured on a real disk | `TestThePageCacheTakesABurstThatASlowDiskCannot` | [one-stream](one-stream.md) |
| the arena, read with no lock and checked by digests | not measured by itself | peer/store/store_test.go | [arena](arena.md), [cache-file](cache-file.md) |
| chunks that were read, or only pass the root, are not saved | not measured by itself | `TestOnlyChunksThatNoRankHasReadOrThatCameBackAreSaved`, `TestChunksThatOnlyPassThroughAreNotSaved` | [arena](arena.md) |
| a chunk that was read ages four times as fast | not measured by itself | `TestAStreamThroughAFullCacheTakesOneFetch` | [streams](streams.md) |
| **Loading software** | | | |
| item IDs keyed by the job's secret | two paths cannot be made one item | `TestEveryPartOfAnIDDependsOnAllOfTheSalt` | [keyed-ids](keyed-ids.md) |
| a trace, walked in steps behind gates | a quarter of the stack on a small machine: about 10 s to 4.5 | `TestWhatRanksDidIsInTheKernelsCachesInTheNextLaunch`, `TestAStalledWarmerHoldsRanksOnlyBriefly` | [trace-in-steps](trace-in-steps.md) |
| pages stored in a blank | 3 to 4 s of 11 on the yardstick; not measured here | `TestARealNameLeadsToABlankOnlyOnceItIsStoredAndHasItsTrueSize`, `TestNoProcessOutlivesSIGKILLWhilePagesAreStored` | [stores](stores.md) |
| the warmer's lanes on the reader's core | 83 to 70 CPU seconds a node; 42 to 39 s | none (it only saves time) | [trace-in-steps](trace-in-steps.md) |
| the next names of a directory | `stack`: 8.8 to 7.7 s, on an earlier build | `TestOnceDirectoriesAreUsedWholeOnlyTheFirstFileOfEachIsWaitedFor`, `TestARunOfNamesIsContinuedByNoMoreThanItsLength` | [one-plan](one-plan.md) |
| each node's sweep | not measured alone | `TestSoftwareThatIsUsedWholeIsSweptInProportionToItsUse`, `TestASavedSnapshotIsSweptFurtherAhead` | [trace-in-steps](trace-in-steps.md) |
| sweeping in a shuffled order | 2,000 files, 20 ms away: 34.1 to 8.3 s | `TestSoftwareIsSweptInAnyOrderOfUseAndInProportionToIt` | [any-order](any-order.md) |
| sweeping just below used directories first | halves a first launch's tail | `TestWhatLiesJustBelowUsedDirectoriesIsSweptFirst` | [sweep-order](sweep-order.md) |
| in a shuffled order, large files last and the ranks' directory first | `--reorder`, 10,000 files: about 4 s of 29 | `TestInAShuffledOrderLargeFilesAreLoadedOnceTheSmallOnesAre`, `TestInAShuffledOrderADirectoryThatRanksStayInGoesBeforeTheSweep` | [sweep-order](sweep-order.md) |
| listing ahead of ranks that roam | `mixed`: 2.22 to 1.85 s, on an earlier build | `TestDirectoriesAreListedAheadOfRanksThatRoamButNotAboveTheJob` | [one-plan](one-plan.md) |
| following Python's imports | `import`: 21.5 to 9.4 s, on an earlier build | `TestAScriptsImportsAreFetchedAndWarmed` | [one-plan](one-plan.md) |
| following the loader | an MPI program: 1.91 to 1.27 s, on an earlier build | `TestLibrariesAreFoundAsTheLoaderWould` | [one-plan](one-plan.md) |
| gates that space a convoy out | 23 to 12 s on the yardstick | `TestAFollowerIsHeldAtAGateUntilTheLeaderIsAtTheNextOrStops` | [misses](misses.md), [unknown-misses](unknown-misses.md) |
| the reader escorts a searcher | bound ranks: 10.2 to 6.5 s; others: 17.5 to 10.8 | `TestTheReaderSitsBesideABoundSearcherAndMovesNobodyElse`, `TestTheReaderPollsOnlyWhileOneThreadSearches` | [unknown-misses](unknown-misses.md) |
| spinners keep a searcher's cores awake | a snapshot's first launch: 18.6 to 17.3 s on one node, and 35.6 to 30.9 on four | `TestCoresAreKeptAwakeOnAPlannedHostButNeverByLocal`, `TestNoMoreCoresAreKeptAwakeThanThereAreRanks` | [node-costs](node-costs.md) |
| a filter answers misses | 0.7 CPU seconds of 18.7 | `TestAFilterRulesOutOnlyWhatItsListingDoes` | [node-costs](node-costs.md) |
| the warmer keeps directories open | a later launch: 10.5 to 9.4 s | `TestANamerOpensEachDirectoryOnceAndOnlySoMany` | [node-costs](node-costs.md) |
| a rank at a gate hurries its step | a second launch on a large node: 6.8 to 6.1 s | `TestARankAtAGateHurriesThatStepAndNoOther` | [trace-in-steps](trace-in-steps.md) |

## Storage and its proofs

| entry | question | gone |
|---|---|---|
| [snapshot-proof](snapshot-proof.md) | How are names and misses proved unchanged, as well as bytes? | |
| [unstamped-changes](unstamped-changes.md) | Which changes does a change time miss? | |
| [file-system-table](file-system-table.md) | Which file systems are refused, and where is that known? | the code for mergerfs |
| [removed-paths](removed-paths.md) | Why was a removed directory looked up four times? | |
| [pins-at-planning](pins-at-planning.md) | Who fixes the directories around a job, and when? | |
| [storage-operations](storage-operations.md) | How few storage operations can a proof take? | entries in two forms |
| [shared-proof](shared-proof.md) | When should a read wait for others to share its proof? | |
| [shared-looks](shared-looks.md) | How can the looks above each answer be made cheap? | |
| [remembered-launches](remembered-launches.md) | How can a launch reuse the last one's reads, and prove each with one operation? | its file format, and its locks; its order file |
| [memory-as-snapshot](memory-as-snapshot.md) | Can what a launch remembers be stored, and sent, as a snapshot? | the root as writer; the memory's own read-ahead |
| [second-launch](second-launch.md) | Why was a second launch slower than its operations? | the order moved by sweeps |
| [lustre](lustre.md) | What did a trial on Lustre show, and change? | |
| [keyed-ids](keyed-ids.md) | Can two paths be one item? | |
| [proofs](proofs.md) | How can a second launch keep storage busy? | its two passes, and a stat as an item |
| [prover](prover.md) | What does a second launch lose over storage's floor? | its schedule and workers |
| [first-import](first-import.md) | Why does a first `import` take almost three times a warm run? | |
| [first-import-cpu](first-import-cpu.md) | What can a first `import` save on its cores? | |
| [known-listings](known-listings.md) | Why did a second launch make 9% more operations? | |
| [second-miss](second-miss.md) | Why was a missing path once fetched twice? | |
| [scribe](scribe.md) | Who should write the memory? | compressing in turns |
| [compressed-items](compressed-items.md) | Where should a first launch compress? | |
| [keeping-storage-busy](keeping-storage-busy.md) | Why was storage not busy on real machines? | its pace, depth and backlog |
| [one-queue](one-queue.md) | How long can a rank wait at the root? | |
| [one-window](one-window.md) | How can one window fill far storage, and yield on busy storage? | |
| [many-jobs](many-jobs.md) | What do many short jobs cost storage? | |
| [submit](submit.md) | How does a job find what was frozen for it? | |

## Fetching ahead

| entry | question | gone |
|---|---|---|
| [one-plan](one-plan.md) | Which guesses pay, and where should they live? | its verdict on warming directories, which [is back](dense-launches.md); probes; the root's sweep |
| [busy-jobs](busy-jobs.md) | How does a job with more readers than storage can serve avoid errors? | a hold that timed only storage; pieces of one size |
| [hold-through-failures](hold-through-failures.md) | What should the hold do when storage fails? | |
| [input-while-loading](input-while-loading.md) | Can input be fetched while the software loads? | |
| [read-ahead](read-ahead.md) | How far should a node fetch ahead of a reader? | the slower growth past 24 MiB |
| [any-order](any-order.md) | How can a first launch keep storage busy in any order? | |
| [sweep-order](sweep-order.md) | In what order should a first launch sweep? | |
| [snapshot-first-launch](snapshot-first-launch.md) | How can a snapshot's first launch search and fill at once? | |
| [sweep-depth](sweep-depth.md) | Why did ranks finish long after storage, and why did storage idle? | the root's sweep |
| [prefetch](prefetch.md) | What should the root fetch while storage is idle? | most of the root's guessing; pushes |
| [warming](warming.md) | How is the page cache filled before ranks ask? | the warmer's own guessing; the helper's reads |
| [waste](waste.md) | What may a wrong guess cost? | most of the guesses that it bounds; the count of unread chunks |
| [trace-in-steps](trace-in-steps.md) | How does a stack get into the kernel before ranks ask? | |
| [slices](slices.md) | Can one rule read ahead for every pattern, and can a small read stay small? | its detectors |
| [one-rule](one-rule.md) | Can read-ahead do without detectors? | |
| [cold-slices](cold-slices.md) | Must scattered reads wait for the root's link to carry every chunk? | all of it |
| [one-stream](one-stream.md) | What is left of a streamed byte's cost on a node? | |
| [slowest-reader](slowest-reader.md) | How can an input that outgrows the caches be read once? | |

## Nodes, links and the ledger

| entry | question | gone |
|---|---|---|
| [pure-core](pure-core.md) | How does a node decide, so that 9,600 can be simulated? | |
| [root-in-simulation](root-in-simulation.md) | How does the simulation run the real root, and why did the hold end too early? | |
| [ledger-one-quorum](ledger-one-quorum.md) | Can every grant wait for half of the job? | resigning when `/dev/shm` is full |
| [reserved-grants](reserved-grants.md) | Why did a large job not keep storage busy? | |
| [ledger-cpu](ledger-cpu.md) | Does the ledger's cost to a node grow with the job? | |
| [leaving-the-vote](leaving-the-vote.md) | Can nodes that end in good order leave the vote? | not built |
| [ledger-search](ledger-search.md) | How is every order of events searched, on the ledger's real code? | |
| [ledger-majority](ledger-majority.md) | How can any majority carry on, and still count fetches? | the fast path, its recorders and floors; carrying on after most nodes have rebooted |
| [ledger-review](ledger-review.md) | What did a second reader find in the ledger, `du` and huge listings? | the same |
| [arena](arena.md) | How does nothing wait on a disk? | |
| [room](room.md) | What gives way when the caches are full? | keepers that pace readers; extra copies |
| [whole-disk](whole-disk.md) | How much of the disk may a cache take? | |
| [unread-bytes](unread-bytes.md) | Can no fetched byte be dropped before it is read? | homes that hold unread chunks |
| [quota](quota.md) | How does a launch memory learn its quota? | a probe each time that it grew |
| [streams](streams.md) | What does a streamed byte cost? | TLS for data; the pager's own detector |
| [shard-edges](shard-edges.md) | Why were the chunks where shards meet fetched twice? | |
| [weak-uplinks](weak-uplinks.md) | What do very uneven uplinks cost? | |
| [one-pass](one-pass.md) | Why was a byte fetched twice with no fault? | keepers that pace readers |
| [input-rate](input-rate.md) | How does one node read 200 GB at storage's rate? | copies of marker pages |
| [small-items](small-items.md) | What do small items and idle time cost a node? | |
| [even-trees](even-trees.md) | Why did some machines send more than they received? | |
| [buffers](buffers.md) | Why are scratch buffers outside the heap? | |
| [recovery](recovery.md) | When is a parent lost, and where do its children go? | its detectors |
| [keepers](keepers.md) | Where does a late rank find an evicted item? | last copies that never give way; uncounted spares |
| [referrals](referrals.md) | Who serves a shard, so that every node's link is used? | |
| [waves](waves.md) | What if every rank wants a different file? | |
| [deputies](deputies.md) | Why did the root connect to most of the job? | |
| [slow-links](slow-links.md) | How is a link found that is slow, and still answers? | filler from a third node; a check for each child |
| [bad-root](bad-root.md) | When does a root give way? | |
| [comparing-uplinks](comparing-uplinks.md) | How is a slow link found in a second? | |
| [crowds](crowds.md) | Why did 1,172 nodes dial one, and what does forwarding cost? | |
| [capped-links](capped-links.md) | How does input fill a capped link? | compression; the send buffer |
| [relays](relays.md) | What paces a stream on small machines? | |
| [records](records.md) | What does a hop cost? | |
| [stream-costs](stream-costs.md) | Where do a stream's seconds go on small machines? | parcels |
| [fewer-wakeups](fewer-wakeups.md) | Which of a stream's wake-ups can go? | |
| [busy-disk](busy-disk.md) | Why does a node that falls behind stay behind? | |
| [counted-copies](counted-copies.md) | Why did one rebooting node cause errors on the others? | |
| [direct-hold](direct-hold.md) | How should held input reach its keepers? | |
| [stack-during-hold](stack-during-hold.md) | Can the stack load while ranks are held? | |
| [stack-and-input](stack-and-input.md) | Why do the stack and the input add up? | |
| [cold-shards](cold-shards.md) | Why did the network carry shards 3.3 times? | its limit of 64 nodes |
| [root-bulk-path](root-bulk-path.md) | What holds bulk input back at the root? | |
| [root-machine](root-machine.md) | Why is the root's link not full? | |
| [readers](readers.md) | How can input avoid the root's one link? | |
| [traced-launch](traced-launch.md) | Where does the root's link go in a whole launch? | |
| [full-shm](full-shm.md) | What should the ledger do when /dev/shm is full? | |

## The mount and saved snapshots

| entry | question | gone |
|---|---|---|
| [fuse-requests](fuse-requests.md) | What does a FUSE request cost? | polling by the machine's load |
| [top-owner](top-owner.md) | Why did every path walk cost a request? | |
| [call-deadline](call-deadline.md) | How does a whole system call keep the deadline, when the mount sees only its parts? | |
| [failed-searches](failed-searches.md) | How is an error kept from passing for a missing module, with nothing made up? | the search of heaps; the tracking of imports |
| [misses](misses.md) | What do hundreds of thousands of missing paths cost, and can they be looked up ahead? | credits and probes; gates on misses |
| [miss-floor](miss-floor.md) | What is the least that a miss can cost, and why did a snapshot's cost ten times that? | its poller |
| [large-listings](large-listings.md) | How do many ranks share a huge directory? | |
| [wide-trees](wide-trees.md) | Why were 400,000 files slow? | |
| [memory](memory.md) | Where does a node's memory go? | its figures predate the arena |
| [dense-launches](dense-launches.md) | Why did a dense launch with many ranks get slower on FUSE? | warming by reads |
| [unpacking](unpacking.md) | How is a dense launch taken off FUSE, when, and where to? | all of unpacking |
| [unpacking-first](unpacking-first.md) | Why is unpacking settled before ranks start, and what does that cost? | all of unpacking |
| [site-snapshots](site-snapshots.md) | When may a centre's snapshot serve a user who gave no flag? | the test of install directories |
| [many-small-files](many-small-files.md) | What does a data set of a million small files cost? | |
| [a-directory-for-each-sample](a-directory-for-each-sample.md) | What does a node keep for a data set with a directory for each sample? | |
| [easy-snapshots](easy-snapshots.md) | What kept a saved snapshot from being the easy way to start a large job? | |
| [snapshot-files](snapshot-files.md) | How can a snapshot be copied, and replaced under running jobs? | |
| [snapshot-frames](snapshot-frames.md) | Which codec, frame size and layout suit a snapshot? | |
| [stores](stores.md) | How can pages be pushed into the kernel safely? | |
| [unknown-misses](unknown-misses.md) | What can be done about misses that nobody foresees? | |
| [errors-fail-the-job](errors-fail-the-job.md) | How does a swallowed error fail the job, and who is killed? | |
| [one-control-tree](one-control-tree.md) | How do the launcher and its hosts talk, and who ends the cache? | the gossip, and the listeners' vigil |
| [stack-profile](stack-profile.md) | Where does a node's CPU go when it loads the stack? | |
| [image](image.md) | How can all software be served as one image? | |
| [node-costs](node-costs.md) | What did each change to the node gain? | |
| [small-machines](small-machines.md) | What does a small machine pay that one large machine hides? | |
| [later-launch](later-launch.md) | Where does a later launch lose its time on eight machines? | reusing pages |
| [idle-cores](idle-cores.md) | Why are small machines idle in a later launch? | |
| [wide-nodes](wide-nodes.md) | How does a launch use all of a node's cores? | |
| [eight-machines](eight-machines.md) | Do the gains hold together on eight machines? | |
| [eight-machines-again](eight-machines-again.md) | What do the second set of gains come to on separate machines? | |
| [eight-machines-third](eight-machines-third.md) | What does the third set of changes come to on separate machines? | |
| [many-machines](many-machines.md) | Does the whole launch hold on 125 machines? | |
| [one-vocabulary](one-vocabulary.md) | Which names does the code share with the manual? | |
| [where-the-time-goes](where-the-time-goes.md) | Where does the time go in the main job, on 499 machines? | |

## Launching

| entry | question | gone |
|---|---|---|
| [launching](launching.md) | How do the program and the key reach every node? | sending each node the job's description by itself; `--bcast`; the program sent to each host |
| [start-at-scale](start-at-scale.md) | What does a start cost at 9,600 nodes? | the broadcast of the description |
| [own-cache](own-cache.md) | How does a job get exactly one cache, with no command and no step? | a connection to each host; turns to ask |
| [site-prefixes](site-prefixes.md) | Where is the prefix of a launch that cannot have `/treecache`? | a prolog that cleared away only other users' directories |
| [long-jobs](long-jobs.md) | How does a long job survive its user's day? | |
| [centre-runs](centre-runs.md) | How does a `run` take a centre's prefix, and give it back? | having no shim at all; each host's own timer |
| [giving-back](giving-back.md) | How do all hosts give a centre's prefix back together? | |
| [holder](holder.md) | How does root's part keep its rule when something dies? | counting every request as the job's |
| [job-records](job-records.md) | How does a centre see its jobs' caches? | a file for each host; root as the writer |
| [centres](centres.md) | What broke on centres that set Slurm up differently? | |
| [other-schedulers](other-schedulers.md) | What happens under Flux or LSF, and is a launch's advice true? | |
| [slurm-releases](slurm-releases.md) | What broke on a current Slurm? | |
| [wrapping-ranks](wrapping-ranks.md) | How do ranks enter the cache with a one-line change? | |
| [finding-software](finding-software.md) | How is the software found, and when is the prefix enough? | taking the user's own source, and going in place, with no flag |
| [installed-only](installed-only.md) | What may be frozen with no flag, and how does a venv do without a namespace? | all but its venvs and `--software .` |
| [ordinary-jobs](ordinary-jobs.md) | Which ordinary jobs did the prefix still change? | the search for words |
| [guarded-bind](guarded-bind.md) | Why was the relay deleted, and what does a plain bind need? | |
| [who-enters-a-namespace](who-enters-a-namespace.md) | Which launches may show a tree at its own path, and what do the others get? | |
| [scripts](scripts.md) | When does a host with no cache fail a script, and where is a script refused? | |
| [in-place](in-place.md) | How do ranks enter one namespace? | a bind with no guard; the warning of leaks |
| [dead-fronts](dead-fronts.md) | Who stops the ranks when their front dies, if its supervisor is lost too? | that a front's death ends its ranks; the lifeline's own logic |
| [new-fronts](new-fronts.md) | How does a new front take a dead one's mount over? | the probe |
| [starved-supervisor](starved-supervisor.md) | Why were healthy processes killed on an overloaded machine? | |
| [idle-guard](idle-guard.md) | Why did an idle node with a tree in place wake over 100 times a second? | |
| [supervisor](supervisor.md) | How does one program look after thousands of processes? | probes |
| [hundreds-of-machines](hundreds-of-machines.md) | What did the new core show on 250 machines? | shards that only the trees served |
| [whole-launch](whole-launch.md) | What does the whole launch take, on real machines? | |
| [report](report.md) | How can the report tell that the cache was not used? | the word "served" |
| [only-the-program](only-the-program.md) | What may gain the prefix with no flag? | |
| [start-down-a-tree](start-down-a-tree.md) | How do 9,600 hosts get the program, though some are broken? | |
| [costs-that-grow](costs-that-grow.md) | What grew between 231 nodes and 9,625? | |
| [twenty-thousand](twenty-thousand.md) | What grows on the way to 20,000 nodes? | |
| [own-lookups](own-lookups.md) | What does each node still ask storage for itself? | |
| [proof](proof.md) | One build, measured whole | |

## Tests and measurements

| entry | question |
|---|---|
| [stand-in](stand-in.md) | How is busy storage imitated without flattering the cache? |
| [benchmark](benchmark.md) | How are the rivals timed fairly? |
| [fault-harness](fault-harness.md) | How are the promises checked under faults, and what broke? |
| [testing-as-users](testing-as-users.md) | What did testing as root hide? |
| [independent-check](independent-check.md) | Does the rebuilt core keep each promise, and which tests got weaker? |
| [second-independent-check](second-independent-check.md) | What did the next such check find, and what is still not mended? |
| [third-independent-check](third-independent-check.md) | Do the promises hold after the work on input, the ledger and dead fronts, and can the checks still see? |
| [real-software](real-software.md) | What did real programs find on the mount? |
| [trying-the-installation](trying-the-installation.md) | Do a centre's packages, its storage view and real clients work as the manual says? |
| [recipes](recipes.md) | Do the manual's recipes work as written? |
| [first-mistakes](first-mistakes.md) | What happens when a new user gets the line wrong? |
| [baseline](baseline.md) | How fast was the first version that did the whole job? |
| [size](size.md) | How large is the product, and what would each way to shrink it cost? |
| [fair-benchmark](fair-benchmark.md) | What flattered the benchmark, and what is a launch's limit? |
| [generality](generality.md) | Did the work for small machines slow anything else? |
| [fourth-independent-check](fourth-independent-check.md) | The fourth independent check |
| [fifth-independent-check](fifth-independent-check.md) | Do the promises hold after the fixes? |
| [sixth-independent-check](sixth-independent-check.md) | Do the promises hold at a centre, for two users and under faults? |
| [seventh-independent-check](seventh-independent-check.md) | Do the promises hold after the work on speed? |
| [eighth-independent-check](eighth-independent-check.md) | Do they hold with new fronts, hedges, and packs that jobs share? |
| [ninth-independent-check](ninth-independent-check.md) | Do they hold at 500 nodes, under Slurm, and with files of earlier builds? |
| [tenth-independent-check](tenth-independent-check.md) | Do they hold now that answers wait for rounds of looks? |
| [eleventh-independent-check](eleventh-independent-check.md) | Do they hold with several readers, secured environments and submitted jobs? |
| [eased-tests](eased-tests.md) | Were the tests that were made easier changed rightly? |
| [chance-failures](chance-failures.md) | Why did unit tests fail now and then? |
| [pool-of-cores](pool-of-cores.md) | How are tests that count or time kept from starving? |
| [contradictions](contradictions.md) | Where did the manual of 3cbe8d6 contradict itself, or weaken a promise to fit a bug? |
| [all-the-cases](all-the-cases.md) | Which of the testers' 202 cases are right, and why are the others wrong? |

## The second design

These mechanisms are gone.

| entry | question | replaced by |
|---|---|---|
| [relay](relay.md) | How is a directory served in place without leaning on storage? | [guarded-bind](guarded-bind.md) |
| [output-through-the-relay](output-through-the-relay.md) | Can the relay be trusted with output? | the same |
| [errors-as-misses](errors-as-misses.md) | Can placeholders keep an error from passing for a missing module? | [failed-searches](failed-searches.md) |

## The first design

These mechanisms are gone, and these checks were of code that has been replaced.

| entry | question | replaced by |
|---|---|---|
| [root-succession](root-succession.md) | Can a Raft group of 5 to 9 nodes choose the root and count fetches? | [ledger-one-quorum](ledger-one-quorum.md) |
| [cache-file](cache-file.md) | How do two processes share a cache file with no lock? | [arena](arena.md), which keeps its digests |
| [trail](trail.md) | Should a node fetch the large items that faster nodes have used? | [one-plan](one-plan.md) |
| [kernel-lookups](kernel-lookups.md) | Can the kernel answer a saved snapshot's lookups from an EROFS image? | [unpacking](unpacking.md) |
| [same-core](same-core.md) | Can a miss be answered without waking another core, and safely? | removed |
| [fresh-memory](fresh-memory.md) | Why did input get half of plain TCP on real machines? | [arena](arena.md) |
| [core-review](core-review.md) | What ended each wait, cache and loop in the core? | [pure-core](pure-core.md) |
| [real-machine-check](real-machine-check.md) | Did the promises hold on 33 machines? | |
| [scale](scale.md) | What did each step from 8 machines to 960 show? | |
| first figures on [one machine](first-figures-one-machine.md) and [many](first-figures-many-machines.md) | How fast was it? | [today's figures](../docs/figures.md) |
