# Why was the software slow after the hold?

## The problem

[On 40 machines with 16 readers](where-the-time-goes.md#after-readers-had-to-check-their-own-reads) the main job took 455 s, against storage's limit of 160.
Nodes had loaded the software during the hold, yet the middle machine's ranks took 54 s over it, and several took three times as long. One item was fetched twice, and readers' stats lengthened the hold.

All runs here are single ones, on one set of 40 virtual machines with 4 cores and 16 GiB. Their traffic goes through tunnels that use those cores.

    tcbench machine ... --ranks 4 --compute --seed 62 --workload launch-parts --size full --input-bytes 200GB --cache-size 12GiB --plan-flag=--ranks=2000 --plan-flag=--readers=16 --method live --by-machine

The first run was of 1b1cd818, with CPU profiles, and with each machine's `/proc/vmstat` every 4 s. It took 534 s.

## What was found

| seen | cause |
|---|---|
| The 11 slowest machines were all readers. They had written 21 GB to their disks, and others 10.6. | A reader saved each chunk that it read for other nodes. That pushed the software out of its cache. The root has long had a rule against that, but readers did not. |
| The root's machine had written 16 GB. | It has the software uncompressed, beside its share of the replicas, and 12 GiB do not hold both. |
| On 35 machines, the page cache shrank during the hold by about 1.5 GB, though 13 GB were free. | Their kernels reclaim idle pages (inferred: `kdamond` ran, and the pages came back as refaults). A full machine would do the same. |
| Where both copies were gone, ranks took 160 to 260 s. The four readers whose pages had stayed were not in that tail. | The files were marked as loaded, so no guess came back to them. Ranks fetched them one at a time from other nodes' disks. |
| treecache used 65% of the cores. | Most of that is the lowest priority's [spinning](../docs/prefetch.md#searches): in one sample 2.05 cores, against 0.43 for the mount process and 0.12 for the cache process. A machine that had kept its pages needed about 27 s. |
| Machines sent 28 MB/s meanwhile. | Probably the shards of machines that were further on, and the software of those that had lost it. It was not split up. |
| 43 chunks were fetched twice. | The root gave up on one reader, whose host took 68% of its cores just then. That is [the designed cost](readers.md#faults) of a paused reader. The root did not change. The earlier run had no such log, so its cause is only likely to be the same. |
| Readers made about 100,000 stats for 178,000 chunks. | Chunks took plain turns among them, so few of one reader's reads were under way together. |

I had expected costly opens or misses in the mount process. Its profile showed nothing unusual.

## Three mends

1. **A reader keeps other nodes' chunks off its disk**, as the root does.
2. **A rank's read of pages that were stored shows that they have been dropped.** The plan then fetches the next 128 loaded names of that directory into the node's cache, once each (`plan/dropped.go`).
3. **Each reader takes runs of 16 chunks.** Its check is unchanged. Where all nodes share a file, each chunk is still read by its replica, and there are no runs. [Where links are the limit, runs cost time](bugs/runs-slow-link-bound-hold.md).

| | before | with 1 and 3 |
|---|---|---|
| **the slowest rank, s** | 534.1 | **288.2** |
| the hold | 247.9 | 206.1 |
| software done: half of the machines; 90%; the last | 308; 460; 511 | 238; 247; 258 |
| input done | 339; 482; 534 | 268; 278; 288 |
| storage's operations; stats among them | 462,699; 177,009 | 391,471; 105,685 |
| chunks fetched twice | 43 | 0 |

The shorter hold is the third mend's gain, though only the first run was profiled and lost a reader. **The rest is not all the first's:** in the shorter hold, kernels dropped only a tenth as many pages.

So a third run had every machine drop its page cache at 180 s, and had the first two mends switched on or off by machine. The hold took 210 s. These are the seconds from its end until a machine was done:

| | without the second | with the second |
|---|---|---|
| readers without the first (4 and 4) | 236 to 285 | 114 to 132 |
| readers with the first (4 and 3) | 62 to 82 | 71 to 74 |
| the root's machine | 186, in the first run | 103 |
| other machines (12 and 12) | 75 to 128 | 74 to 158 |

The second mend halves the time of a node that has lost both copies, as the root still can. It gains nothing where the node's own disk has the files.

### Should a reader's stat wait for the rest of its run?

These are single runs on one busy machine, of 3,815 chunks: `tcbench netns --machines 9 --link 10Gbit --compute --workload parts --bytes 4GB --files 4 --plan-flag=--readers=8 --plan-flag=--ranks=1000`.

| stats | at 400 operations a second | at 2,000 |
|---|---|---|
| plain turns | 3,735 | 1,845 |
| **runs (kept)** | 3,379 | 938 |
| runs, and the stat waits up to 80 ms for a run's last chunk | 1,016 | 803 |

Waiting wins where storage is slow, since the root then lets few reads through at a time. But a reader cannot tell whether more are coming.
Each lone read would take 80 ms longer, and so would every read once other jobs have narrowed the root's window to one call. The root would have to say which reads follow, and that was not built.
The trial is f7e10eb3.

## What is left

| seconds over the limit of 160 | cause |
|---|---|
| 46 | The hold is at storage's cap, with 72,000 more operations than the fewest. About 31,000 are readers' stats. |
| 32 | The middle machine's ranks load the software: 1.6 million misses, and the large files, which come from the node's disk. |
| 30 | Its ranks read their shards from the replicas' disks. |
| 20 | The last machine, whose host took 42% of its cores. |

The launch also first told the user to expect a wait of 30 minutes, for one of 3.5. The software takes most of storage's operations at first, and the estimate went by the input's rate. That [has been mended](bugs/hold-estimate-multiplied.md).

## From a snapshot

These runs have all three mends, and `--method snapshot`. Storage's cap needs 97 s for the input, and **the target of 1.25 times that is missed**.

| | 16 readers | 40 readers, which are all nodes |
|---|---|---|
| **the slowest rank, s** | **270.1** | **245.5** |
| the hold; storage's operations a second in it | 175; 1,333 | 163; 1,952 |
| operations; stats among them | 244,285; 45,116 | 334,220; 125,719 |
| times that the network carried the input in the hold | 2.4 | 1.5 |
| the share of its cores that the root's host took in the hold | 22% | 3% |
| the last machine has its software | 233 | 216 |
| chunks fetched twice | 0 | 9, with no fault dealt; the logs were not read |

With 16 readers storage had time to spare, and what held the input back was not traced. With 40 there are no runs, and the readers' stats keep storage at its cap.
Runs that also spare the trip would need a run's chunks to share their first replica. That was not tried, and neither was a number of readers between the two.
