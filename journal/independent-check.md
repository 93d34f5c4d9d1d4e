# The independent check of the rebuilt core

The checker was written and run by someone who wrote none of the product. It knows the product only by its command line.

## What is promised, and what checks it

| promise | source | check |
|---|---|---|
| right bytes, at most 3 fetches, 30 s, the same miss, no writes | the five promises | every call and every count of every job |
| one fetch with no fault | promise 2 | jobs with no fault that fit their caches, and `tcfault targets` |
| no error on a healthy node, and no fault shown as ENOENT | the design | every call; EINTR is an error too |
| a node with an old or empty disk catches up before it votes or answers | the design | restarts on six kinds of disk, with memory kept or lost; `majority`, `all-members` and `wipe`, judged by counts and answers |
| what cannot be replaced is never lost, and a healed job is whole | the design | each job ends by reading all of its unchanging files again |
| what was confirmed is there | `--preload` | `preload`: three of eight nodes crash during it, and storage fails for good once all say "ready" |
| any majority carries on | the design | `lose-minority`, `cut-minority` |
| a stalled disk is a cache miss | the design | `stall-*`: no error is excused, even on the stalled node |
| a rank never leaves the cache unawares | the design | half of all jobs are in place, where that would show as new bytes and extra fetches |
| a remembered launch is never out of date | its page | the earlier launch reads other bytes and names under the same sizes and times |
| an interior node costs under 1 s, and the root under 3 s | the design | `tcfault targets` |

Two answers are accepted though they are not storage's. A stat of code that cannot be had gives a made-up size of 1 and
time of 0: it is judged as an error, so it needs a fault to excuse it. A file in an unpacked snapshot has its disk's
inode number.

Some clauses are outside `tcfault`. End-to-end tests check that no fault passes for a missing module, that a hung process
is replaced or ended, and other values of `--deadline`. The checker accepts any error for a write on a node whose errors
are excused. It does not see directories' attributes, changes of mode or owner, or clock skew.

## Do the scenarios bite?

Each was first run on edae2e4.

| scenario | edae2e4 |
|---|---|
| `scattered-readers`, `scattered-overfull` | 288 and 316 of 800 reads fail |
| `read-once-then-epochs`, `shuffled-records`, `touched-library` | 38%, 37% and 26% of calls fail |
| `healed-cuts` | 71 errors on healthy nodes |
| `healed-split` | passes; one split does not always spend three fetches |
| `stall-overlay` | the front is killed: 1,525 errors |
| `stall-queue`, `stall-interior`, `stall-members` | 2, 2 and 16 errors after 25 s |
| `lose-minority`, `cut-minority`, `all-members` | 10, 10 and 28 errors; the last never has a root again |
| `wipe` | 5 fetches |
| `stop-node` | ranks hang for good |

## What the check found in the new code

| symptom | cause | outcome |
|---|---|---|
| every cache process that read its disk panicked | a full segment was larger than the buffer for it | fixed in bf21de8 |
| with 64 threads a node, calls took 33 s in an outage of storage | the kernel runs one lookup of a name at a time, so a call waits unseen behind another's and then gets a deadline of its own. Two threads a node had never met this | fixed: 28.0 s at most |
| ranks were released with 5 chunks of a preload in no cache | a copy in transit passed for a kept one | fixed in 21acbb8 |
| a cache process wrote 153 GB in 48 s, in a job of 64 MB with no fault | saving one segment pushed another off the disk, which was then saved again (the checker's reading) | fixed in 40883c7 |
| a root on an 8 Mbit/s link gave healthy nodes EIO | the rule that moved such a root had been deleted as buying little. That was measured with two threads a node | a root hands over again; [it can still fail](#what-still-fails) |
| reads of an unpacked snapshot hung for a whole stall of the disk, 33 s | the kernel serves them, and nothing can give them a deadline | trees are unpacked only to memory, since b19ca30 |
| in place, a library gave ESTALE after an outage had ended | an overlay over the mount kept the placeholder that FUSE had dropped | the overlay is only over saved snapshots |
| `read-once-then-epochs` failed on one seed of two | small last copies pinned whole segments | fixed in 3897686 |
| the simulation never ended in CI | a spent item was asked for again and again | fixed |
| once in CI, a test found its relay gone; 95 reruns alone passed | a node that loses its mount kills every process in its namespace, which it knew by number. Once that namespace ended, the kernel gave the number to the next one, so a stranger was killed: 3 times of 3 when arranged. That a sibling test's node did so in CI is inferred. The first guess, a race in how the test reads `/proc`, found nothing | the supervisor holds the namespace open |

The write storm broke no promise. It showed only as CPU time: the campaign took 31 minutes in the kernel.

## What still fails

No run gave a wrong byte, a false ENOENT or a fourth fetch. These give errors on healthy nodes.

- Most nodes crash again and again, within seconds. `tcfault run --seed 7441 --nodes 8 --only all-members` reboots six
  of eight nodes ten times in a minute, and 57 calls fail. Those items were read twice and lost twice, and a third
  fetch is charged for what the ledger may have missed. With storage failing too (at 2022994, `--seed 601 --nodes 8 --only
  majority,minority,split,cut-minority,kill-cache,storage-fail,storage-stall,stall-members`), an item was spent that
  storage had never served; the entry of a large file is now served even then. Promise 2 is kept at the cost of an error.
- A root's link crawls while ranks ask for much. At 325d5a4, beside the campaign, `crawling-root` gave two EIOs. The root
  took 15 s to hand over, and then the new root stalled too. The old one still answers pings, so it stays a keeper. The new
  root waits up to 20 s for it to confirm each copy, those copies fill the allowance for unkept items, and every other
  fetch waits behind them. A build that logged those waits ran seeds 1 to 3 side by side, and one failed. In that one the new root's
  fetches waited up to 12 s, and all 88 of its slow confirmations were of items that the old root keeps. Waiting 4 s in
  place of 20 passed all three, but the hand-over came after 18 to 20 s and a call still took 24.1 s. It also shortens
  the delay by which keepers pace a stream, so it was not kept. The root has to tell a keeper that crawls from one that paces.
- When all nodes reboot at once, the job refuses to start again, even on old disks. In a job of three, all nodes are members.

One margin has shrunk: an input of 62% of 16 MiB caches, in shuffled epochs, has 176 refetches where edae2e4 had none.
At 50% there are none.

## Results

All are from a 32-core machine that other work kept busy. The two at 325d5a4 ran together, once, and the scenarios had the
only violations: the two errors of `crawling-root` above. The other 27 scenarios passed.

| commit | `tcfault` | faults | calls | slowest call, and on a healthy node | took |
|---|---|---|---|---|---|
| 325d5a4 | `run --seed 3000 --faults 500 --nodes 12 --parallel 4` | 640 | 870,179 | 25.0 s, 4.3 s | 4.6 min |
| 325d5a4 | `scenarios --parallel 7`: **2 violations** | 62 | 570,127 | 28.0 s, 25.9 s | 3.1 min |
| e6b4925 | `run --seed 2000 --faults 1000 --parallel 4` | 1,128 | 2,472,352 | 27.5 s, 6.4 s | 8.5 min |
| 1b29236 | `run --seed 3000 --faults 500 --nodes 12 --parallel 4` | 630 | 809,609 | 25.0 s, 5.1 s | 4.7 min |
| 1b29236 | `scenarios --parallel 7` | 62 | 549,138 | 28.0 s, 22.2 s | 3.2 min |
| 89ae277 | `run --seed 1000 --faults 700 --nodes 12 --parallel 4` | 826 | 1,022,752 | 25.0 s, 11.9 s | |

`tcfault targets --nodes 16 --cache-size 256MiB --repeats 1` at 89ae277: a launch took 4.27 s. Killing, pausing or cutting
off an interior node added nothing. Killing the root added 0.3 s, and pausing it or cutting it off 1.7 s.

## Tests that were replaced or deleted

Every change to a test since edae2e4 was listed, and those to fault tests were read.

| test | verdict |
|---|---|
| the ledger's founding, revival, roster and disk tests | their mechanisms are gone. The new random test has loss, pauses, reboots and cuts, and ends by comparing all logs: as strict |
| the ledger's tests of cut and replayed messages | dropped with no successor; brought back, with a fuzz test |
| a root that cannot write, or whose disk stalls, hands over | gone with the mechanism. `bad-root-disk` and `stall-*` are stricter: they excuse no error on that node |
| a lost stretch of the ring | loses 10 of 20 nodes, since a root now needs half: as strict as can pass |
| signals make the front spin | counts replies in place of CPU time: as strict, and steady under load |
| rewrites and swaps on NFS | overwritten by a file of the same name; brought back |
| a root on a crawling link gives way | less strict in CI, which now checks only for errors. `crawling-root` fails without the hand-over, but is too heavy for two cores |
| the traffic of sharded reads, in the simulation | less strict: it leaves out the ledger's bytes, which grow with the nodes |
| a job is held for its input | loosened by 32 chunks when it began to kill the root; the case with no fault is back, with the old bounds |
| the short seeded run | its seed no longer deals a crash from the larger deck, so a second run, in place, names one |

## CI on two cores

Running packages side by side to overlap their waits made it worse: the guests got a tenth of a core beside the fault
scenarios, and timed out. The heavy packages now take turns. The linter comes ready built. That saves 168 CPU seconds on
a new machine, not the five minutes that its commit guessed.

CI still misses its ten minutes. At e6b4925, held to two cores that other work also used, it took 15 min 47 s and 24 CPU
minutes, with a warm build cache. The end-to-end tests took 488 s of that and `tcfault`'s 214 s. The two guests and the
five runs of real software are the largest parts.
