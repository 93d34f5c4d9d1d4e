# An independent check on real machines

The check was made from the promises and the manual, with no change to the product.

**Result.** In 1.09 million calls there was no wrong byte, false ENOENT, accepted write or fourth fetch.
Promise 3 was broken by three calls. Healthy nodes got errors when a fault took three of the first five
machines, and some of those errors outlasted the fault. [A repeat](#the-repeat) after the fixes kept all
five promises, but finding 3 remained.

## What was promised

1. Bytes are storage's at the snapshot, or the call fails.
2. At most 3 fetches of a range or a missing path, and one with no fault.
3. An answer within 30 s.
4. The same miss on every node.
5. Writes are refused.

Also: no false ENOENT, no error on a healthy node, any number of root losses in turn, a returning node
is used again, and the loss of a root or of a tenth of the nodes costs at most 5 s.

## Set-up

33 virtual machines of 1 or 2 cores ran `treecache node` with 32 MiB caches, and a 34th ran the stand-in
at 2,000 operations a second. Each round ran two jobs at once, with different first hosts: A with the
default trees, and B with fan-out 3 and 2 stripes. Each read 100 MiB of files, with one `tcfault rank`
on each machine, and `tcfault check` judged the records. Faults of the network and of power came from
outside the machines. Traffic went through tunnels and processors differed, so times are rough.

| round | commit | injected | calls | most fetches | slowest call | result |
|---|---|---|---|---|---|---|
| 1 | 7563872 | nothing | 56,673 | 1 | 0.7 s | kept |
| 2 | 7563872 | 4 machines with the root cut off for 33 s; 4 cut one way for 8 s, and 4 the other way; halves for 32 s; root paused | 221,167 | 3 | 32.5 s | finding 1 |
| 3 | 7563872 | A's root machine paused for 33 s; B's lost for good; a crash; 3% loss and 20-40 ms delay; 7 more root losses a job, by crash, pause, and a killed or stopped cache process | 234,575 | 2 | 5.4 s | kept |
| 4 | 49e2ff2 | 6 power losses with restarts, both first roots included, one silent; 2 root losses in a 10 s storage stall; 8% loss and 30-60 ms delay with the root paused; a one-way cut; halves for 42 s; a root crash | 452,240 | 3 | 28.0 s | kept |
| 5 | 49e2ff2 | B's first three machines killed and restarted; then A's first three cut off for 33 s | 128,787 | 3 | 25.4 s | findings 3 and 4 |

In rounds 2 to 4 each job's storage was changed 12 times, by rewrite, delete, create and swap. Ranks got
the old answer or ESTALE. Packet loss and delay excused no error.

## Findings

The causes are inferred from records, logs and code. None was confirmed by experiment.

1. **Three calls took 32 s**, on the half that had no root, and ended only when the partition healed.
   One was a `stat`. The 25 s deadline is for each kernel request, and a path needs one for each name,
   so waits add up. Round 4 had calls of 26.5 and 28 s.
2. **The half that keeps the root is slow.** It had no errors, but calls took up to 19 s. In round 2 a
   machine made about a tenth of the calls that the root's made. It seems to wait for unreachable keepers
   again for each item.
3. **A small minority that keeps the root can spend an item's three fetches.** Three machines held three
   of the ledger's five seats, so the other 30 got EIO after 25 s (60 calls), which is a stated limit.
   Meanwhile the three evicted and fetched again. After the partition healed, four chunks were on no
   node and could not be fetched: 96 calls on 27 machines failed, up to the job's end. The files were a
   tenth of the job's caches. That is not a stated limit.
4. **Killing the first three machines ends the job**, even though they were back in 4 s with whole disks.
   A restarted node discards its ledger. Nothing was fetched for the remaining 55 s, and 120 calls on
   healthy nodes got EIO. Status still named a root, and the error blamed storage or the network.
   The loss of most seats is a stated limit, but the seats start on the first five hosts, which often
   share a rack. It also misses the target for a tenth of the nodes.

## Mistakes in the check

- Round 2 first showed 52 more violations. The timeline named the wrong half as cut off, on the guess
  that the seats had stayed on the first hosts. They had moved. The cut-off half is now the one that
  began fewer calls (about 50, against 1,700 or more). Its errors are excused, and its deadlines are not.
- The power loss of round 3 left the disk unusable, because dead mounts held it. That node refused to
  start, with a clear error, and counts as lost. Later rounds gave each node a mount namespace.
- Stopping round 5 under waiting ranks gave 60 ECONNABORTED errors, which are not counted above.

## Not checked

Saved snapshots, `--in-place`, several nodes on a machine, an ordinary user, full or damaged disks,
storage that returns errors, clock skew, and the time that a fault adds to a launch. Each round ran once.

## The repeat

The same set-up at commit 3f3e503, run once by a checker that wrote none of the product. By then the seats
were spread over the host list, so round 5 no longer hits them. Round 6 aims the same cut at their new places.
Faults are counted for each job, and include changes to storage.

| round | faults | calls | violations | most fetches | slowest call |
|---|---|---|---|---|---|
| 4 | 50 | 487,225 | 0 | 3 | 25.0 s |
| 5 | 8 | 415,372 | 0 | 2 | 25.0 s |
| 6: each job's root and two more of its seats cut off for 33 s | 2 | 182,057 | 169 | 3 | 25.0 s |

All 169 were errors on healthy nodes. No round broke one of the five promises, or gave a false ENOENT.

| finding | at 3f3e503 |
|---|---|
| 1. calls over 25 s | not seen |
| 2. the half with the root is slow | mostly gone: a machine there made 1,500 to 3,200 calls in 38 s of the partition. 66 calls still took over 5 s, and the slowest 15.1 s |
| 3. a minority spends an item's fetches | **remains**. In round 6, 107 errors were the stated EIO after 25 s with no root. The other 62 came after the heal, in job A, up to its end: two items had been fetched 3 times and were on no node |
| 4. the first three machines end the job | gone |

The likely cause of finding 3, from reading the code: a cut-off root checks that it has room to keep an item before the
third fetch, but reserves none, and does not notice when keeping it then fails. Commit f35666f denies a third fetch to a
root that reaches under a third of the nodes. Round 6 has not been run on it.

Some of round 4's power losses took 5 s to inject, so its later faults came about 12 s later than planned.

## The last round again, at f35666f

The three machines with three of the five seats were cut off for 34 s, in four jobs with 408,973 calls. No call failed
after the heal, where 3f3e503 had lasting errors. During the cut, each job gave 53 to 56 EIOs on the other machines, which is
the stated limit. One of those was for a path that another node had reported missing, so the checker counts it against
promise 4. The manual now says that this can happen. The slowest call took 27.0 s.
