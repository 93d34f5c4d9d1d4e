# What does each mechanism gain by itself?

Each gain was measured as its entry says, most of them in single runs, and on the code of that time. The rows use [the names of that time](one-vocabulary.md).
Later mechanisms, such as [the root's queue](one-queue.md), [readers](readers.md), [waves](waves.md) and [submit](submit.md), have their gains in their own entries.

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
| advice that covers what is left | not measured | `TestWhatALaunchSaysIsTrueAndItsAdviceWorks`, check in find_test.go | [only-the-program](only-the-program.md) |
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
| refusing a host where another user has the stable prefix | no saved path leads to that user's files | `TestNoRankStartsWhereAnotherUserHasMadeALastingPrefix` | [errors-fail-the-job](errors-fail-the-job.md) |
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
| reading imports from `.pyc` files, 3.9 to 3.15 | not measured again | `TestOnlyImportsThatAlwaysRunAreFound` | [prefetch](prefetch.md), [start-down-a-tree](start-down-a-tree.md) |
| **Storage and the root** | | | |
| a proof for each 64 remembered names | a node's CPU in a second launch: 30 s to 24 | `TestOnlyWhatHasChangedIsAnItemOfItsOwn`, `TestWhatOneRootHasProvedHoldsOnEveryNodeUnderTheNext` | [proofs](proofs.md) |
| checks by a few workers, earliest deadline first; a rank's stat passes its directory's others | second launch 20 ms away: 12.3 s to 9.3; `import` waits 0.6 s at gates, not 1.2 | `TestChecksKeepStorageFullAndGoInOrderAroundALargeDirectory`, `TestAnUrgentStatPassesADirectorysOthersAndIsAsFresh` | [prover](prover.md) |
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
| packs that a node's jobs share | 16 array tasks: 25,300 operations to 16,300, when they shared their checks too | `TestJobsThatRunAtOnceFetchEachPackOnce`, `TestJobsOnANodeEachCheckEveryFileThemselves` | [many-jobs](many-jobs.md) |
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
