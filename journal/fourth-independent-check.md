# The fourth independent check

I wrote none of the product, which changed while I checked it. The machine has 32 cores, and its load average was between 70 and 760.

## What is promised, and what checked it

| promise | check |
|---|---|
| right bytes, at most 3 fetches, 30 s, the same miss, no writes; no error on a healthy node, and no false ENOENT | every call and count of `tcfault run`, `scenarios` and `launches` |
| a job that got an error does not exit 0, and one that got none does | `tcfault` cannot see this, since its ranks take plain errors. So: `local` jobs whose ranks swallow errors, under faults; and one failed read by each of 11 means, such as `sendfile`, `splice`, a mapping, or from a PID namespace |
| stored pages show true sizes and bytes | `launches`; the racing readers' test; six ways to learn a size, while steps store |
| a killed node leaves nothing | the kill test, here and on Linux 6.1, and builds that should fail it |
| where two copies fit, losing one node at a time refetches nothing that was kept | crashes with caches a third and half full, by storage's counts |
| an input of 1.5 times the caches can be read once | in order at six paces, and by shuffled records of 32 KiB, under faults |
| a starved node keeps the deadline, and ranks' affinity | 200 busy loops in the node's CPU cgroup, on 2 cores; ranks ask for their affinity after each call |

Rules 3 to 5 were checked only by reading their tests.

## Runs

None of my runs of `tcfault` had a violation, a fourth fetch, or a call of over 26.0 s.

| commit | what | faults | calls |
|---|---|---|---|
| 12b8c14 | `run`, seeds 4101 and 4102 | 91 | 138,905 |
| | `launches`, 48 from seed 4104 | 159 | 362,974 |
| | all 38 `scenarios`, seed 4103 | 125 | 864,758 |
| 3a6d6c0 | 6 jobs that swallow errors, and 8 that read an oversized input | 18 | 220,032 |
| ec0afb0 | `run`, seeds 4110 to 4114: crashes of one node at a time, of roots, link faults on 30 nodes, and all kinds | 116 | 728,306 |
| | `launches`, 48 from seed 4120 | 166 | 362,033 |
| 19209b1 | `run`, seeds 4200 to 4203, and 4210. My time limit cut off 4204 | 174 | 280,877 |
| | `launches`, from seed 4220 | 138 | 273,332 |
| | all 39 `scenarios`, seed 4230 | 120 | 916,133 |
| | 8 jobs that swallow errors, and 2 that read an oversized input | 13 | 241,056 |

Eleven crashes, of roots too, had 3 of 4,924 files fetched again in caches a third full, and parts of 7 of 284 in caches half full.
On the starved node (12b8c14) the longest call took 1.3 s, or 25.3 with storage stalled. Ranks were bound and unbound, in first and second launches, and no affinity changed.

## Findings

| found on 12b8c14 | evidence | now |
|---|---|---|
| **A job exited 0 after `ESTALE`.** `/proc/TID/stat` adds up a process's threads, so a reader beside busy threads seemed to be reading ahead | 5 of 200 jobs with 64 busy threads | mended in 2c33155: 0 of 200 |
| **A rank saw a padded size**, by `statx` with `AT_STATX_DONT_SYNC`, if its lookup crossed the blank's | 24 of 32,000 calls | blanks are published only when whole: 0 of 192,000 |
| A lookup waited for a store while it held the table of inodes, which every read needs | by reading | gone with the same change |
| A job with `--software` never ended if storage was stalled, since its report looks for changed files | it had to be killed | mended, with a test |

Three things remained at 4f38326.

- **A call can pass 30 s behind another rank's read.** In a run that was not mine, `tiny-caches --seed 940211` had calls of 30.2 and 30.4 s. Each had waited for some pages, and then slept on
  one that a younger call had asked for. A request has the deadline of the call that made it: the first began at 38.96 s, passed a neighbour's read at 43.18, and ended with two other calls at 43.18 + 26.00.
  That is from the records; I did not reproduce it.
- **Shuffled records leave no slack.** With no fault, and 13% more bytes than the input, some bytes were fetched three times in each of 5 runs. No read failed, with faults either.
- Kernels that lack "fuse: fix readahead reclaim deadlock" can make any FUSE server wait in reclaim for a page that it has yet to read. A store allocates pages, so it is one more way into reclaim. I did not try that.

## Has the kill test teeth?

| build | kills here | kills on Linux 6.1 | hung |
|---|---|---|---|
| 12b8c14 and 3a6d6c0 | 300 | 253 | none |
| ec0afb0 | 300, and 100 on 19209b1 | 480 | none |
| 12b8c14, with stores that go on after a real lookup | | 29 | the last |
| ec0afb0, publishing before its stores | | 151 | one |

So it has, but at its default of 10 kills it would mostly pass a broken build. A store waits only while a read of the same page is unanswered, and both wait for the same chunk.
A read that spans two chunks holds that open for as long as the second is late. `TestAMountProcessEndsThoughItIsKilledWhileReadsSpanChunksThatItStores` does so: the broken build hung
at once in both guests, in `fuse_dev_do_write`, and the real one passed 5 of 5. My first version had no teeth, until chunks were fetched one at a time.

## Tests that became weaker

I read every test that was changed or deleted from 4be865c to 4f38326. Most follow from rules 4 to 6, or moved. Three weaker ones were mended once named: the sweep of a saved
snapshot, a second program's order, and the end of guessing. These are still less strict:

| test | what was lost |
|---|---|
| `TestACachedInputThatAllNodesReadStillComesThroughTheTrees` | Above 64 nodes it wants 80% of a link, not 90. It gets 85, 84 and 87 at 125, 256 and 1,024 nodes: a real loss. If that is one delay, a longer stream would keep the old limit. |
| `TestAModulefilesSnapshotServesThePlainLineWhileItCanBeTrusted` | Its successor is stricter on staleness, but has one user, one node and no Slurm. |
| `TestStepsWithTheirOwnMountNamespacesSeeTheCache` | It no longer gives `start` a `--software`. With one, the right program runs, now in place. |
| `TestWhereTwoCopiesFitLosingOneNodeAtATimeCostsNoFetch` | Eased after it failed, from caches 35% full and 1 s between losses to 30% and 3 s. Two copies fit up to about 37%, so the rest of that claim is untested. |
| `TestANodeThatKeepsRebootingLosesLittleAndThenNothing` | Also eased. It allows no error, but an eighth of the input may be fetched again. |
| the pager's tests | A stream may be 100 requests off its ideal, not 64, and eight shards may make 640, not 512. |
| `TestFind`; one in `e2e/live_test.go` | The case of Julia's depot, and the notice that a named tree is frozen. |

## The records between peers

By reading and their unit tests: each connection and direction has its own key from TLS 1.3's exporter, after both ends have proved the job's key. Nonces count records, and the tag covers the length.
So a record cannot be replayed, reordered or reflected. A cut looks like a lost link, and no part of a message is delivered. `secured.Read` does not remember a failure, and is safe only because a link closes on its first error.

## The repeat, on eeb6d82

A second checker, who wrote none of the product, ran the fault steps again at a load average of up to 350. **The commit did not pass.** No run had a wrong byte, a false ENOENT or a fourth fetch.

| what | faults | calls | slowest call | result |
|---|---|---|---|---|
| `run`, seeds 4200 and 4210 | 51 | 176,698 | 26.0 s | passed |
| `launches`, from seed 4220 | 138 | 274,006 | 1.3 s | passed |
| 8 jobs that swallow errors, and 2 that read an oversized input | 13 | 241,056 | 1.2 s | passed |
| 100 kills; 300 errors beside busy threads; a starved node | | | 25.3 s | passed |
| `tiny-caches`, seed 940211, three times | 92 | 17,170 | **42.1 s** | one run broke promise 3 |
| all 39 `scenarios`, seed 4230 | 118 | 830,244 | 25.9 s | **`reboot-one` had 12 errors on healthy nodes** |
| `reboot-one` six more times, to see how often | 24 | 260,292 | 2.3 s | **two had errors: 483 and 112** |

### Findings

| found on eeb6d82 | evidence | cause |
|---|---|---|
| **One rebooting node loses items that have no fetch left** | `reboot-one` failed in 3 of 7 runs. Files that had been fetched 3 times were gone after the fourth reboot | By reading: `place` tries a distrusted node before it forces room on a sound one. No keeper is then left for the later copies |
| **`link` can pass 30 s** | The call of 42.1 s was one. On a quiet node, through two stalls of 20 s, one took 43.7 s, and 43.6 on c48c423 | It names two paths, and the second one's lookups get a new deadline. `rename` was not tried |
| **A healthy front is killed as hung**, since 86d2eb5 | Storage stalls for 23 s, answers one read, and stalls for 7 s. The mount died 4.6 s into the thread's next read, 3 MiB on. On c48c423 both reads succeed | `endWithCall` leaves its alarm ringing once it has learnt that the call is a new one |
| **A read gets a false `EIO`**, since 86d2eb5 | The same, while another thread reads 4 KiB that lie 6 MiB back: `EIO` after 3.1 s. A reader in another job did it too, with a file of the same name | `waiters.earliest` ignores a read's length, and compares only base names |
| A guess can take an item's last fetch, since eeb6d82 | By reading. No error was traced to it | `Hurry` asks for all of a step's names as a rank would, though ranks have asked only for the gate |
| Two copies do not always survive in caches 35% full | Simulated, with 3 s between losses: 2 of 10 runs fetched again, 1 of 89 and 8 of 224 chunks. So did 1 of 10 at 30% and 1 s. None had an error | Not found. The test stays at 30% and 3 s |

### Changed tests

| test | verdict |
|---|---|
| `TestShardsThatFitOnlyOnceAreFetchedOnceAtTheRootsRate` | Sound. Its fewer ranks and faster links hide nothing: 4 to 16 ranks on links of 120 to 400 MB/s had no refetch, and kept the floor. The bound of 4.0 only records today's traffic, which is 3.7 to 3.8 times the input. |
| `TestEveryMemberGetsEveryFile` and `TestAnArchiveKeepsContentModesTimesAndLinks` | Together they assert all that `TestEveryNodeOfAChainGetsTheTree` did, but neither unpacks what a swarm has carried. |
| `--deadline soon` in `TestBadInputGetsAClearError` | Right: `60` now means seconds, which has its own test. |
| the race detector's skip of `TestItemsAreKeptWhileAWholeStretchOfTheRingIsLost` | It hides no race that I could find: 3 of 3 runs passed under the detector. The test still runs without it. |

Two lost cases are tested again, by `TestAJobLoadsAStackFromTheSnapshotThatAnotherUserSaved` and `TestStepsWithTheirOwnMountNamespacesGetTheSoftwareThatStartNamed`.

## The second repeat, on b899392

A third checker, who wrote none of the product, ran the same steps once, at a load average of up to 347. **All ten passed:** 352 faults, 1,566,464 calls, no violation, a slowest call of 26.2 s, and at most 3 fetches.
By reading the changes since eeb6d82, the checker also found and reproduced two regressions that the steps miss, both in [the deadline](call-deadline.md). They are mended in 49d2750, each with a test.
No test guards the mend of the alarm.

## The same steps on 49d2750

I ran them once, beside CI, at a load average of up to 378. Nine passed. **`tiny-caches`, seed 940211, broke promise 3:** one read through `mmap` on a healthy node took 32.4 s, among 5,761 calls and 31 faults.
The cause was not traced. That seed passed on b899392, and had calls of just over 30 s before, so we do not know whether 49d2750 is to blame.

In that CI run `TestACommandEndsWithARunThatIsKilled` failed: after `run` was killed, its temporary directory did not come down to the launcher's own entry in 120 s. That too passed on b899392, and was not traced. Neither was run again.
