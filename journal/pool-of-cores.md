# Cores of their own for tests that count or time

**Problem.** CI refused four of six hand-ins, and keeps no output. It ran 12 tests of `e2e` beside up to 12 of `tcfault`, several of which ran three to six jobs.
It started 32 packages of unit tests at once while it compiled others, and installed Python beside the race detector.
The product takes 0.6 s of silence for a lost parent. So it then recovers from faults that no test has dealt, and exact counts fail.

## Options

| option | verdict |
|---|---|
| One pool of file locks for all packages. A test pins what it starts, and the other tests keep three quarters of the cores. | An earlier try did this, and its whole CI took 1,450 s. That is reported, and was not repeated. Mock storage and many readers live in the test's own process, which would stay on the shared cores. Disks and the kernel's locks stay shared too. |
| A low priority for the shared tests | Not built. They have real deadlines too. |
| Admission with no pinning | Not built. A test with 260 readers would take more than its share. |
| **Packages take turns, and each divides the machine.** | Chosen. The pool is a semaphore in one process, so it needs no file, and two runs never wait for each other. |

`e2e` already ran twice: as a user, and then as root for the tests that asked. `ownCores` asks for a third pass in the same way, which costs a test one line.
That pass starts one pinned process for each test, with its mock storage inside. About 117 tests ask for it. Subtests run at most one to a core.

`tcfault` gives each job 4 cores, and five busy ones 8. Its tests that ran several scenarios in one command now run one in each subtest.
Each must show its own fault, where their sum was matched before. Most jobs used 0.1 to 1.4 cores on average, `crawling-root` 2.2, and `reboot-members` 3.3.

Unit tests are not pinned. All are compiled first, and then one package runs for every four cores. `.ci/run` installs Python beside the linters, which cannot fail by timing.

## The tests that had failed by chance

These runs shared the machine with other work, at a load of 40 to 300, so no core was really free. "Starved" means 3 or 12 busy loops on each of the test's cores.

| test | what was seen | cause | change |
|---|---|---|---|
| `TestASnapshotIsLoadedWhileRanksAreHeld` | It failed 1 run of 20, and 3 of 8 starved. Ranks had started before the 41st read of 320. | See below. | 90 ranks in place of 60. Starved, it then passed 8 of 8. |
| `TestRanksStayHeldThroughAFailureOfStorage`, and the large jobs of `TestOnlyAJobThatCouldOverloadStorageIsHeldForItsInput` | The first passed 20 of 20. | They have the same job, so probably the same. | The same. |
| that test's `few ranks` | It passed 40 of 40. The root's estimate was 4 to 37 ms. | By the code, it is held if the estimate passes 62 ms. | Own cores. |
| `scattered-overfull` | Its slowest call took 22.6 s, as against 22.7 s before. | Storage's limit sets that time, and not the CPU: 800 reads at 40 a second. | Own cores. Its margin stays 2.4 s. |
| `reboot-members` | It passed once on 8 cores. | It is the busiest job. [An earlier failure](counted-copies.md) was the product's. | Own cores. |
| `TestScatteredReadsCostAboutOneOperationAChunk`, `TestACoverIsSeenOutsideTheJobsOwnNamespace`, `TestThePrefixKeepsItsSnapshotUnderAProcessThatOutlivesItsLaunch` | Starved, they passed 10, 8 and 10 cases, with no failure. | **Not found.** | Own cores. |
| `TestNoCallOfACrowdOnOverloadedStoragePassesTheDeadline` | It passed once. | It took the machine's first four cores, whatever else ran there. | Own cores. |
| `TestTheREADMEsLinesReadARealEnvironmentOnlyOnce` | It passed once. | **Not found.** It asserts one fetch. | Own cores. |
| `TestTheNodeBelowTheRootCompressesWhatNoRankWaitsFor`, and the other tests on sockets | Not run again. | A stall of 1.5 s. | None, but that less runs beside them. |

**Whether a job of middle size is held rests on two stats.** The root takes their mean for the cost of an operation, but at least 2.5 ms.
Sixty ranks with a deadline of 6 s are held if that is over 3.1 ms. Mock storage at 40 operations a second answers at once when it is idle.
So the job is held only if the second stat queues behind the first, and a slow root would space them out. That was inferred from the code, the estimates above and the reads at the release.
Ninety ranks are held at 2.5 ms too. The tests' assertions are the same, and `TestAJobOfMiddleSizeIsHeldOnlyIfTheFirstStatsWereSlow` now covers the estimate on a simulated clock.

The product is unchanged. So on storage that serves under 400 operations a second and answers a lone stat quickly, a job of under 375 ranks may start unheld, unless `--storage-ops` is given. [That can give ranks an error](bugs/unheld-job-overloads-storage.md).

A wrong guess: at first I took that failure for nodes that had started too late to load anything during the hold.

## The gate

`HoldRead` holds the nth read, and those after it. Five tests polled for some reads and then dealt a fault, by when a stalled test could find the hold over. They now deal it at the gate.
With one more that now waits for storage's first refusal, they ran 20 times each. The only failure was the one above.

Most other sleeps in `e2e` are the length of a fault or wait for a clock. A few, such as the second before a job is suspended, can only make a slow run prove less. They stay.

## The second reader's check

An independent tester (a model), who wrote none of this, compared each changed test with 57faf446. Nothing had to be restored.

| change | judgement |
|---|---|
| 90 ranks in place of 60 | The old tests took for granted a hold that the product does not promise at that size. The faults, deadlines and assertions are the same, and more ranks must be served. What their failure hinted at now has a row and a script. |
| Five faults at the gate | As strict. Each comes after as many reads as before, or one more, and now always meets a read that is under way. |
| `tcfault`'s scenarios, one to a subtest | Stricter: each must show its own fault. The seed never depended on the order, and `reboot-members` and `majority` still add up to 5 to 9 crashes. Jobs no longer crowd each other, which no test had asked for. |
| The outage test waits for a refusal | Stricter. Its 2 s stay, and it can no longer pass with a root that has not tried. |

All 119 tests that call `ownCores` had a verdict of their own in a whole run. On 4 cores, three of them passed, and a test that asked for 8 cores ran too.
Two that were made to fail there, as the user and as root, each failed the run.

## Other tests that failed once under load

| test | finding |
|---|---|
| `TestAJobThatIsSuspendedForLongerThanItsDeadlineGoesOn` | See [the race at the thaw](bugs/suspension-between-two-looks.md). |
| `TestAScriptsPipelineAndMonitorsKeepNoView` | The test was wrong. Its later monitor ran `sleep 0.05` with a variable that names the view, which counts as use by the documented rule. It passed only when two looks in a row missed that process: with `sleep 1000` it failed at once, with the same message. The monitor now lacks that variable, and a second one is always there to be seen. |
| `TestAHostWithNoCacheFailsOnlyAJobThatMayHaveSentWorkersThere` | One subtest could not start a process, at the limit on process IDs. In the other, at the same time, the job exited 0 though a worker had missed its input. **No cause is proven.** The verdict needs the news that a healthy host was used. A front sends that in the background, and the last poll does not wait for it, so a front that dies or stalls just then loses it. The job is then [one with a lone worker](bugs/lone-worker-absent-cache.md). |
| `TestALaunchDoesWithoutAStalledHomeOrSnapshotThatItDoesNotNeed` | Its stopped `bindfs` had ended by the second launch, in a run that was at that limit. Both launches ran. What ended it was **not found**. |
| The `conda` job of `TestOrdinaryJobsAreTheSameWithAndWithoutTheCache` | It had not ended after 720 s, and takes 123 to 234 s otherwise. Its log is printed only at its end, so nothing shows where it stood. **Not found.** |

Repeated side by side, they passed 16 of 18, 22 of 25 subtests, 6 of 6 and 1 of 1, in the table's order from its second row. All five failures showed a `fork` or a thread refused at the limit on process IDs.

## The whole CI

At cafb4970 it passed in 1,889 s on 32 cores with little else running, of which `e2e` took 1,254. That is over the aim of 25 minutes, and 57faf446 took about 1,300 s. `tiny-caches` passed on its 8 cores.

An earlier run, beside much other work, failed `TestRealTrainingIsTheSameWithAndWithoutTheCache`. The job with **no cache** had its `srun` ended, with the message that SIGTERM or SIGHUP gives. The sender is unknown.
Process IDs wrap often on such a machine, so a signal to a stale ID from outside the test is suspected, and not proven.
Signals were traced in the next run, by the kernel's `signal_generate` event, and the failure did not recur.

## A failure under the race detector

`TestAJobWithNoRootSaysSo` failed once at 09e7c8d7: the read failed in time, but did not say that there was no root. The open bugs' scripts of another run were loading the machine, whose host also took 30% of its time, and the package took 237 s.
The first guess was that the notice behind that message had grown older than the 5 s for which it holds. But a node gives its first notice only after 80 beats, and a starved one counts beats slowly, so as not to blame its peers.

| under the race detector, on two cores | beats in the read's 25 s | the message |
|---|---|---|
| the test alone, beside 40 busy loops | 212 to 246 | right, 6 of 6 |
| beside 160 | 163 to 172 | right, 6 of 6 |
| three copies of the whole package, beside 4 | 74, 75, and 86 in 36 s | wrong, 3 of 3 |

So it takes the package's own goroutines, which queue ahead of the node's timer. Such a node has not yet concluded that there is no root, and the product is unchanged.
`TestRanksAreToldThatThereIsNoRoot` now demands, on a simulated clock and with 2 nodes too, that a notice comes before the deadline and never lapses. It fails if the first takes 26 s, or the others 6 s.
The test on sockets keeps its demands on the message, and reads again until the node has concluded.

It then passed 20 of 20 on a busy machine, and 5 of 6 under the table's last load. The sixth had an error in its set-up or its status, which was not traced.
That load fails other tests of the package too, 27 times in one set of three runs, and in the set that was looked at mostly by a read's 25 s.
On 8 cores of a machine at a load of 100 to 240, the race stage and the light packages each passed whole, in 571 and 549 s.

## Open bugs' scripts with no verdict

Five gave none in one CI, whose output was not kept. [One lost its rank](bugs/brief-outage-becomes-missing.md). The others took 88 to 111 s at a load of 100, and gave up after 170 to 230.
On four starved cores they took up to 181, 209, 219 and 271 s, so those limits are the likely cause. They only guard against hangs, and are now 420 s.

All the scripts add up to about 2,650 s, and 17 run at a time. By their times, the stage takes 178 s whether or not the slowest start first, so their order stays.
