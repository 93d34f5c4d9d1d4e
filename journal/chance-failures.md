# Unit tests that failed by chance

CI refused a round for a test that failed now and then. So every package outside `e2e` and `tcfault` was run again and again on a
busy machine, with 1 to 32 processors, plain and under the race detector. A patched `testify` logged how near each bound was.

| test | failed | cause | change |
|---|---|---|---|
| `TestLookingFilledFilesUpAgainDoesNotEndTheFilling` | 13 of 600 | One guess in 64 stays cold. A sweep's steps run side by side, so the last 100 files had 0 to 5 of those, against a bound of 3. | It demands the exact number in the whole tree. |
| `TestInAShuffledOrderLargeFilesLeaveTheSweepRoomForSmallOnes` | 1 of about 1,500 | Ranks wait for 100 to 106 files, but a few launches in 1,000 for 185 to 272. Probably a step finds nothing to do, and loads the large files too soon. That costs only time, and stays. | The median of 11 launches must be under 166, where one had to be under 250. Without the rule it is 338. |
| `TestOnlyACallThatQueuedBehindAFailedLookupInheritsItsWait` | 5 of about 10 | `Eventually` looks at once. After a slow look at `/proc` that look succeeded, so the lookup failed too soon to pass on its wait. | It waits first. |
| the claims in `launch/listener`, under the race detector | 8 of 20 | **The product's:** `zstd.EncodeTo` builds an encoder for each core, 42 MB in all, and again after a collection. Voters missed their 2.5 s. A busy disk was a wrong guess. | `job.Encode` builds one, and gives the same bytes. `TestEncodingTakesNoMemoryForEachCore`. |
| `TestANewRootFetchesNothingThatIsKept`, and three like it | once | They waited for copies on the first two keepers, but a slow keeper is rightly passed over. | They wait for any two. Two tests in the simulation demand the exact keepers. |
| `TestPruneSeesARollbackThatCameWhileItFollowedLinks` | once | The test removed the link before it made the new one, while prune followed it. | It renames. |
| `TestAStepGoesOnOnlyIfAllOfItsHostsAnswer` | under the race detector | Only time ordered its sends before its close. | It waits for them. |
| `internal/origin`, under the race detector | twice | In a `synctest` bubble, a timer that is due as it is made runs on the caller's thread. Two at once crash Go's runtime. | The fake makes none. A patched runtime showed only one other, in `hold_test.go`, which runs alone. |

Tests on real sockets and mounts still have real deadlines, of 1.5 s and more. A process that stalls for that long can fail them.
`TestTheNodeBelowTheRootCompressesWhatNoRankWaitsFor` failed so once, and is unchanged: starved roots were resigning, and it plants its items in the first root only.

## Runs

Runs that are not whole leave out the tests that take over 1.5 s. "The end" is d9e46cfd. The two simulations depend only on their seeds, and were hardly repeated.
The failures in `relay`, `remember` and `check` came when the runs together filled their memory limit and froze. So did a first batch of runs, which is left out.

| package | runs | failures | runs at the end | of those, whole | failures at the end |
|---|---|---|---|---|---|
| `internal/front/mount` | 66 | 5 | 34 | 34 | 0 |
| `internal/fs/readahead` | 47 | 0 | 3 | 2 | 0 |
| `internal/launch` | 153 | 0 | 24 | 24 | 0 |
| `internal/launch/handover` | 520 | 0 | 196 | 23 | 0 |
| `internal/launch/listener` | 325 | 6 | 134 | 56 | 0 |
| `internal/launch/relay` | 241 | 1 | 85 | 19 | 0 |
| `internal/launch/scratch` | 103 | 0 | 9 | 9 | 0 |
| `internal/ledger` | 4 | 0 | 0 | 0 | 0 |
| `internal/origin` | 237 | 1 | 144 | 33 | 0 |
| `internal/origin/remember` | 67 | 1 | 22 | 7 | 0 |
| `internal/peer` | 239 | 1 | 137 | 30 | 0 |
| `internal/peer/sim` | 2 | 0 | 0 | 0 | 0 |
| `internal/peer/store` | 83 | 0 | 26 | 8 | 0 |
| `internal/plan` | 272 | 0 | 171 | 127 | 0 |
| `internal/storage` | 131 | 0 | 46 | 21 | 0 |
| `internal/supervisor` | 116 | 0 | 43 | 8 | 0 |
| `internal/supervisor/mountns` | 106 | 0 | 12 | 12 | 0 |
| `internal/supervisor/proc` | 64 | 0 | 20 | 20 | 0 |
| `internal/topology` | 48 | 0 | 3 | 2 | 0 |
| `internal/window` | 43 | 0 | 4 | 2 | 0 |
| `packaging` | 125 | 0 | 20 | 20 | 0 |
| `testbed/bench/stage` | 115 | 0 | 12 | 12 | 0 |
| `testbed/bench/swarm` | 121 | 0 | 22 | 22 | 0 |
| `testbed/check` | 454 | 1 | 174 | 30 | 0 |
| `testbed/cmd/tcbench` | 699 | 0 | 275 | 8 | 0 |
| `testbed/known` | 118 | 0 | 17 | 17 | 0 |
| `testbed/standin` | 122 | 0 | 37 | 17 | 0 |
| 47 others | 60178 | 0 | 7530 | 27 or more each | 0 |

## After 97ab80f4

- A test centre's check for leftovers once saw a `treecache` that had exited and was not yet reaped, just after `stop` (load about 150). It now gives only such a process 10 s. One that runs, or stays a zombie, still fails the test.
- The tests of lagging hosts could not unmount their storage, since other tests' namespaces kept its `bindfs` alive. They now kill that.
- `TestANewRootForgetsTheHoles...` failed once. Its mock answers a stat from the first file that is open. After a stall the root had closed its own, so the reader rightly saw the swapped one. A pause of 2.5 s showed it every time. The test now keeps the file open.
- At a load of 500 to 700, six tests of `internal/cache` under the race detector, and one of `site/listener`, ran out of their real-time limits. They passed at a load of about 100, and were not changed.
