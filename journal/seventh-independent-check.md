# The seventh independent check

Much had been rebuilt for speed since adc8a08: proofs as bits, compressed items, items sent in parts, pages dropped behind ranks, shards off the trees, batched reads, and snapshots of data sets.
A tester (a model) who wrote none of it checked the promises, from a34e9cdf to 0dd63f8c.

No recorded call gave a wrong byte or a false `ENOENT`, took over 30 s, or wrote. Nothing was fetched more than three times. One job gave errors after storage was back, and that is open.

## What is promised

- [The five promises](../docs/promises.md) hold while nodes crash, pause, restart with any disk or are cut off.
- With no fault, each byte is fetched once if the data fits the caches. A fault elsewhere gives a healthy node no error.
- A memory never hides a change. A saved snapshot is as it was saved.
- Snapshots and order files of earlier builds still open.

## Method

**Recorded launches.** Jobs of 4 to 12 nodes ran one after another, in network namespaces and as an ordinary user. Ranks wrote down the path, range, result, checksum and times of each call.
A program held those against a direct read of storage, and against storage's counts. It once flagged all four kinds of wrong answer, when a snapshot was compared with a tree that had been edited since. The scripts are not in the repository.

| source | how it was read |
|---|---|
| live software, a memory, a snapshot with and without a trace, an order file | in order and shuffled, by `read` and `mmap`, with misses, listings, links and writes; twice in one job |
| a memory whose files had changed | between launches and during one, also in place with the time put back |
| large input | streamed, in shards, mapped, scattered, held and preloaded |
| 3,000 small files | live and from a snapshot, with and without a hold |

About half of the launches had up to five faults, nearly half of them at the root. A cache process was killed or stopped, or a node was paused, cut off, or crashed and back with an old or empty disk.
Others had slow disks, or storage that failed or stalled for a few seconds.

**Reaching the new paths.** Some start only at a size that one machine cannot reach. So about two thirds of the launches used a build with lower thresholds for dropping pages, dear memory, shards, proxies and a busy disk.
It counted the lines that it ran: 731 of the 832 new blocks, leaving out the launcher, saving, the supervisor and the status. Most of the rest handle errors, or run only in planning.

| check | faults | calls | slowest call | most fetches | result |
|---|---|---|---|---|---|
| 97 recorded launches, 4760f2bf and 893c1d95 | 241 | 4,613,199 | 5.2 s | 2 | no violation |
| `tcfault`, 4760f2bf to 3ac31a58 | 409 | 1,448,532 | 26.0 s | 3 | one job showed the find below |
| 51 recorded launches, 0dd63f8c, seeds 741 to 749 | 133 | 2,416,748 | 5.1 s | 2 | no violation |
| `tcfault`, 0dd63f8c, seeds 740, 741, from 744, and 7403 | 245 | 541,683 | 26.2 s | 3 | no violation |

A recorded launch with no fault fetched nothing twice, unless files were edited while it ran.
A snapshot, an order file and a memory made by adc8a08 all gave right answers with 0dd63f8c. With that memory, storage served 2 MB of 155.
At 3ac31a58, 23 scripts of earlier bugs in holds, memories, proofs and recovery were all right.

**Not checked:** separate machines, real NFS or Lustre, a centre's installation, and real jobs of over 12 nodes. No run with counted lines reached a hedge that is referred to the keepers,
the search while nodes stay silent, or a snapshot's fallback to live files.

## The find: errors outlast an outage

`tcfault scenarios storage-fail --seed 7302` failed once at 3ac31a58. On one node, 28 reads in one directory gave `EIO` at once, 7.8 s after storage was back. The check excuses 5 s.
Four more runs of the scenario passed, as did three with adc8a08.

A lookup [inherits the wait](call-deadline.md) of one that has failed in its directory within 4 s. Here the root had just handed over, and a lookup failed 3.9 s after the outage, exactly 26 s after an earlier one there had begun.
The 28 came 3.9 s after that. The record does not show which request joined the first two, so the cause is likely and not proved.

The rule is older than this work, and this shows it on both adc8a08 and 3ac31a58:

1. List a directory, stall storage, and read one of its files. That fails after 25 s.
2. End the stall. A new process that reads another file there gets `EIO` after 2 s and after 3.5 s, and the data after 6.5 s.

A process that started after the failure cannot have queued behind it, so its start time could bound what it inherits. That was not tried.

## Are the changed tests as strict?

| change | verdict |
|---|---|
| `TestALargeDirectorysStatsAreReplayedEarlyAndApart` gave way to `schedule_test.go`. | As strict. It checks rounds in place of places, and adds a bound on their number. |
| `TestADemandBringsItsFilesReadsAlong...` became `TestADemandLetsABatchEnd...`. | Stricter. It keeps both cases and adds two. |
| `TestReadsOfOneFileAreAdmittedTogether...` follows the size of a batch. | **Looser**, with the design: a batch that passes other files' reads has 48, and not 16. |
| `TestTheHoldFetchesAsFast...` counts what leaves the root. | About as strict. It bounds what keepers lag by, where it counted what they confirmed. The old measure passes too, at 96 to 100%. |
| `TestAutomountersWord...` ignores other tests' mounts. | As strict, with the same assertions. |
| `TestOtherNodesCompress...` is gone. | So is its mechanism. Another test verifies a memory that is made of compressed items. |
| `TestASnapshotIsSweptOnceRanksHaveUsed...` gave way to two tests. | They follow the new rule, and bound what is swept in vain. |
| `TestAHeldLaunchOfAHundredRanksANode` strikes sooner. | Stricter, since it now requires that ranks are still reading. |

The rest are renames and additions. `testbed/check` and `testbed/fault` are unchanged.

On busy cores, both new e2e tests passed at least 20 times with no failure. So did the new unit tests up to 3ac31a58, leaving out those of `peer/sim`.
