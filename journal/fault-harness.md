# The fault harness and checker

## Why ranks record and do not judge

Whether an error is allowed depends on faults that a rank cannot know of, and on real machines on clocks and files that
are gathered later. So a rank writes one line for each call, with a digest of what it got, and the checker recomputes
the truth from the seed. The same checker then serves one machine and many, and old records can be judged again when a
rule gets stricter. That paid off once already: see the first mistake below.

## Options

| question | chosen | rejected |
|---|---|---|
| cleaning up | each job is process 1 of new namespaces, so the kernel removes everything however it ends | named namespaces and a list of things to undo, which a killed harness leaves behind |
| cuts | a routed star with blackhole rules: silent, one-way if wanted, and needs only iproute2 | taking a link down, which the sender sees at once; nftables, one more thing to install |
| storage clients | one for each machine | one shared mount, whose 3 s cache would hide a new root's repeated lookups from the count |
| load | a frontier that moves with the clock | a fixed set of files, which is all cached after seconds, so that losing the root tests nothing |
| schedule | two shuffled decks | independent draws, which leave kinds of fault out of a short run |

Storage runs at 600 operations a second here, so that a root is usually killed with fetches in flight.

## Mistakes

- An error was first excused if its call overlapped a fault. A two-node job that was dead for good then passed, because
  each 25 s wait happened to span a brief outage of storage. Now the fault must be on, or just over, when the call
  fails. It was the slowest call in the summary that gave it away.
- The report showed the first five violations, and thousands of one sort would have hidden any other. It now shows one
  of each sort.
- The slowest call was always a victim's. The report now gives the slowest on a healthy node too.

## What it found

No run has shown a wrong byte, a false ENOENT, a call over 30 s, an accepted write or a fourth fetch. Every failure was
an error on a healthy node, or a repeated fetch with no fault.

| symptom | cause |
|---|---|
| 42 of 160 chunks fetched again with no fault, some three times | a search of the keepers that had been cancelled passed for a lost item. In an instrumented build, all 145 failed searches were cancelled ones, and a node held the item each time. With that fixed: none again |
| a file refused as fetched three times, which storage had never read | roots that were lost during a stall of storage each spent a grant |
| 10.5 s for one small file | before a third fetch the root waited for every node to answer, and some were dead |
| EIO, "not worth another fetch" | a fix for the above let a guess fail a rank that had joined its flight |
| `O_DIRECT` gives EINVAL in a saved snapshot | open refuses it on the file-backed EROFS image |
| a two-node job dead after a brief full disk and a process restart | the only ledger had fallen back to the process's memory; fixed in 925ae29 |

A root on a slow link stays the root: at 8 Mbit/s, calls on healthy nodes took up to 12.6 s.

## Figures

All are from a 32-core virtual machine whose load average was 55 to 145 from other work.

`tcfault run --faults 1000 --seed 101` at commit c3ade2b took 455 s: 27 jobs, 1,141 faults and 1,758,978 calls. Five
jobs failed, all on the `O_DIRECT` error alone. The slowest call took 25.0 s, and 7.4 s on a healthy node.

`tcfault targets` gave no error in any row below. The first columns are 32 nodes at e01b99f, medians of three launches.
The last are 16 nodes on 8 saturated cores at a7baeaa, one launch each. Neither had a false suspicion.

| fault | added | repeated fetches | added, saturated | slowest call, saturated |
|---|---|---|---|---|
| none | (8.22 s) | 0 | (12.65 s) | 0.08 s |
| interior node killed | -0.58 s | 0 | -0.17 s | 0.59 s |
| interior node paused | -0.11 s | 0 | 1.92 s | 1.69 s |
| interior node cut off | -0.75 s | 0 | 1.50 s | 1.63 s |
| root killed | 0.32 s | 8 | 3.63 s | 1.56 s |
| root paused | 1.68 s | 5 | 1.92 s | 1.61 s |
| root cut off | 0.07 s | 11 | -0.14 s | 1.53 s |
| 10% of nodes killed | -2.36 s | 0 | -1.68 s | 0.11 s |

The CPUs were the limit, so the time added is noise to within about 2 s. The slowest call is the better guide.

An input of ten times one cache, in three shuffled epochs, had no error and no repeated fetch on 32 nodes, where it is
31% of all the caches. On 16 nodes, at 62% of caches of only 16 MiB, it did not fit, and ranks got 40 errors.

## An independent repeat

This was run by a checker that wrote none of the product, on the same busy machine.

At 10a0e60 the earlier failures were replayed, and none came back. Seeds 1, 4, 5, 2 (two nodes) and 42 (ten nodes) had
196 faults, 175,807 calls and no violation. The input on 16 nodes had no error and no repeated fetch with caches of 16,
64 or 256 MiB.

At 3f3e503, `tcfault run --faults 1000 --seed 101` took 443 s: 27 jobs, 1,146 faults and 1,825,843 calls. None of the
five promises was broken, and there was no false ENOENT. The slowest call took 25.0 s, and 13.8 s on a healthy node.
**Two jobs failed**, each with two errors on healthy nodes. The causes are inferred from records and code. Both depend
on timing: each seed passed when it was run once more, so a pass does not show that either is fixed.

| seed | symptom | likely cause |
|---|---|---|
| 102 | a file that storage served once was refused as fetched three times | two grants were lost with their roots, 1.7 s apart. Half a minute later its first keeper restarted with no cache, and no other copy was left |
| 119 | EIO, "no space left on device", while the disk was full | a cache file that had been cut short was extended again with a hole, and the segments that its table listed were not reserved |

Commit f35666f then changed the code for both. At d08f2c1, `tcfault run --faults 300 --seed 101` had 11 jobs, 461 faults,
752,205 calls and no violation, and seed 119 passed. The long run was not repeated.

### What the checker does not cover

It has a test for each of the five promises, for false ENOENT and for errors on healthy nodes. But:

- Its files include no symlink or hard link, so the count of fetched links is never exercised. In a separate run with
  200 each of symlinks, dangling ones and hard links, 6 nodes and 4 kills of the root's cache process, every answer was
  right and nothing was fetched twice.
- It never takes away most of the ledger's members, or cuts them off with a few nodes for long. The second fails on
  [real machines](real-machine-check.md#the-repeat).
- It accepts any third fetch once a run has had a fault, and does not check the text of errors or logs.
- It injects no clock skew, and runs neither `--in-place` nor an ordinary user.

## After the last fixes

The same long run at f35666f: 27 jobs, 1,145 faults, 1,769,847 calls and no violation. The slowest call took 25.0 s,
and 9.0 s on a healthy node. The two seeds that had failed also passed a second run before the fixes, so the evidence
for those is mainly their unit tests.

## Links, and faults that leave a root alive

The world now has symlinks and hard links, and the checker holds each file to one inode number under all its names. An error is
excused by what a path leads to, so a change excuses ESTALE for a symlink's target and a file's other name, but not for the symlink. They
found nothing wrong. [Root succession](root-succession.md#a-root-that-is-alive-but-useless) has what the new faults found.

One of them hung the harness. Nodes had inherited the stand-in's FUSE device, so when a sandbox ended with a request in
flight, the node that waited for the answer also kept the mount alive.

## A second independent check

This too was run by a checker that wrote none of the product, at load averages of 15 to 200.

| commit | run | result |
|---|---|---|
| 26ce5fd | `tcfault run --faults 1000 --seed 202` | 25 jobs, 1,073 faults, 1,460,499 calls. **Seed 207 failed**, with 4 errors on healthy nodes |
| 26ce5fd | one job each of 1, 2, 3, 5 and 40 nodes, with seed 300 plus that number | 177 faults, no violation |
| 4b6051b | `tcfault run --faults 500 --seed 202` | 13 jobs, 552 faults, 759,990 calls, no violation |

Seed 207 depends on timing, so its later pass does not show a fix. The harness found only the first row below. The rest
came from scripts of ordinary reads against the stand-in, with no fault. Shares are of all the job's caches.

| symptom | cause | at 4b6051b |
|---|---|---|
| two files that storage had served once were refused as fetched three times | inferred: a revival charged each one fetch, and two more grants were lost with their roots | changed by bc8df2a |
| **old sizes, times and modes, with no error**, for 11 files in 8 of 37 launches just after a change on the server | a cached lookup passed for one that had reached the server. `RESOLVE_CACHED` fails when any mount changes, and a thread can sleep for other reasons | the shortcut is gone; none in 8 launches |
| 328 errors reading the first MiB of large files (30%); 2,076 reading directories but not their subdirectories (45%) | unused guesses became last copies, and left no room | each range once, in the second case and with heads of 512 KiB |
| errors with files of 840 KiB at 64%, and of 600 KiB at 50% | segments were left part empty, so the stated 70% was too high | 60% is stated. At 59%, caches of 64 MiB or more gave no error, and 2 repeated fetches in one of nine runs |
| a stopped `warm-files` process outlived its job | only the end of its orders ended it | it is gone with the job |
| 421 errors when each directory has one large file that nobody reads (30%) | warming a directory was outside every bound on guesses | still there |

The first try at stale attributes found nothing, and was worthless: a build that trusted every lookup passed it too. It
had warmed every listing's first name, so the shortcut was never switched on. Try such a test on a broken build first.

These found nothing wrong:

- Most of the ledger's members, the root among them, were restarted again and again, three times in five with an empty disk,
  while each name that ranks had missed was created on storage. In 51 revivals on 3, 5 and 8 nodes, no miss was
  contradicted and nothing was fetched more than twice.
- Storage stalled for 69 s while files were being warmed: live and saved, as root and as an ordinary user. The slowest call took
  25.2 s. Killing the front or `warm-files` during a stall left no process and no mount.
- Under `--in-place`, with absolute symlinks and RPATHs, nodes other than the root made at most 13 storage operations and no read.

The changes to the harness since f9f371c add checks and loosen none for the old paths. The ledger's simulation now lets a
revival forget publications, as [the promises](../docs/promises.md) do. The harness still has no load that guesses get wrong,
and never changes storage just before a launch.

## The check repeated

Again by a checker that wrote none of the product. The long runs shared the machine; the first saw a load average of 320.

| commit | run | result |
|---|---|---|
| c555272 | `tcfault run --faults 1000 --seed 202` | 27 jobs, 1,151 faults, 1,592,018 calls. **Seed 209 failed**, with 2 errors on healthy nodes |
| c555272 | one job each of 1, 2 and 3 nodes, with seed 300 plus that number | 96 faults, no violation |
| c555272 | `tcfault targets --repeats 1`, three times, on an idle machine | no error. **A paused root added 4.10, 5.20 and 2.89 s**, against a target of 5 |
| 8d38d06 | the same long run, once | 27 jobs, 1,146 faults, 1,589,491 calls, no violation |
| daba477 | the same with `--faults 300`, then in full, once each | 11 jobs and 467 faults; 27 jobs, 1,149 faults and 1,605,739 calls. No violation |

In seed 209 a file that storage had served twice was refused for good. A revival had charged it one fetch, and two roots were
lost 2.1 s apart, each after reading it. The second had served for 260 ms while another node was stopped, and about half of the
files that were waiting then reached no rank. The inferred cause is that a copy goes to its keeper down one path of a tree, where a
stopped node holds it up for 1.5 s. Since 8d38d06 a last fetch also goes straight to the ledger's members. A seed does not fix the timing,
so the evidence for that is its unit test, more than the second run. A root that dies between the grant and that message still spends the fetch.

The second check's scripts found nothing at c555272. Reading only the heads of large files, skipping subdirectories and skipping one large file
in each directory all fetched each range once, with no error. Eight launches just after a change had no stale attribute, and a stopped
`warm-files` process ended with its job.

Four tests were rewritten after they had failed with nothing wrong by the documents. Each was then run against a build with its subject broken:

| test | what was broken | result |
|---|---|---|
| `TestRanksQueuedForAStalledPageAllGetTheirErrorInTime` | the mount forgets failed questions | fails: 50.3 s |
| `TestAnOrphanWaitsForItsParentsOnlyOnce` | an orphan waits afresh for each item | fails |
| `TestARootThatStillFollowsAParentStopsAtTheFirstPush` | a root passes on a push | fails |
| `TestAJobOutlivesRestartsOfMostOfItsCouncil` | no revival | fails |

The last one's change (f5b6054) makes the schedule gentler, and leaves the checks alone. The harness had taken a root that had lost its majority for the
new one. So its next crash came 53 ms after the revival, all five members were lost within 2.2 s, and the job fetched nothing more.
[The promises](../docs/promises.md#what-stops-a-job) exclude that, so the test asked for more than they give. The limit is real all the same, and the harness no longer
meets it. In three runs the next crash now came 1.3 to 1.4 s after the revival, and 3.5 s after the first. The first two long runs had the older schedule.

## A second fetch that was another test's

A test of a failing disk counted two fetches in 7 of 26 runs of the whole suite, and in none of 396 alone. I searched the root's retry for a race, and found none. Once the test named the item,
it was the top directory's listing. A decoy directory showed who else read it: the POSIX test's job named no `--path`, so its root listed ahead through all the temporary directories, and into the other
test's storage. That job now names its path. The failing test is unchanged but for its message.

## Long runs before the core was rebuilt

`tcfault run --faults 1000 --seed 202` has about 26 jobs, and takes about 8 minutes on 32 cores.

| commit | faults | calls | violations | slowest call | on a healthy node |
|---|---|---|---|---|---|
| 6e1fecf | 1,144 | 1,612,480 | none | 25.0 s | 6.5 s |
| 4813514 | 1,128 | 1,557,110 | none | 25.0 s | 5.7 s |
| 6716eb8 | 1,138 | 1,648,627 | none | 25.0 s | 6.9 s |
| a1e1cb6 | 1,153 | 1,698,661 | none | 25.0 s | 7.1 s |
| 15e4651 | 1,145 | 1,653,547 | none | 25.0 s | 6.3 s |
| d8ce346 | 1,164 | 1,788,691 | none | 25.0 s | 6.4 s |
| 76ae9f4 | 1,087 | 1,638,863 | none | 25.0 s | 7.2 s |
| daba477 | 1,149 | 1,605,739 | none | 25.0 s | 6.1 s |
| 8d38d06 | 1,146 | 1,589,491 | none | 25.0 s | 6.3 s |
| c555272 | 1,151 | 1,592,018 | 2 errors on healthy nodes, for one file whose last fetch was lost with its root | 25.0 s | 6.1 s |

Commit 8d38d06 makes that loss less likely, but it could still happen.

That seed may draw no loss of many nodes at once. `tcfault run --seed 701 --only council,roots,tenth` does, and on 15e4651 45 runs of it
had 529 faults, 3,367,139 calls and no violation.
