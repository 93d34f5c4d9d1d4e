# What does a second launch lose over storage's floor?

On eight machines of 4 cores the full `stack` took 35 s, for a floor of 22.2, and the root's machine ended last. A real `import` took 1.55 to 1.75 times a warm run.

A log of each fetch and each wait showed two causes.

- **Every stat was an item.** It had two tasks, a flight, a place in the arena and a reader that took it out again. Two passes over the same names competed for storage.
- **Ranks waited for a directory's turns.** A FUSE client proves one name of a directory at a time. With 50 calls at storage each turn takes 25 ms, and Python needs 330 names of `lib/` in its first half second.
  Its ranks were held at gates for 1.0 to 1.3 s, and reached numpy after 2.1 s.

Only separate machines could say whether storage is then full from start to end, and what keeps the root's machine behind. Four answered that, and eight whether pacing the packs helps.

## What each change gained

Local figures are from 4 cores of a 32-core virtual machine, whose speed moved by a third from run to run.

| change | case | before | after |
|---|---|---|---|
| one schedule and a few workers, and an unchanged name is only a bit | `import`: seconds at gates | 1.01, 1.28 | 1.21 |
| a rank's stat passes its directory's others, for one operation more | the same; its operations | 1.21; 6,926 | 0.43, 0.74; 7,014 |
| those two | `import`: the root's CPU seconds | 3.6 | 2.4, 3.0 |
| | `import`, storage 5 ms away: seconds | 9.6 | 8.9 |
| those, with other work of that hour on links and the page cache | full `stack` on 4 machines: seconds | 31.2 | 28.6, 28.7 |
| packs are fetched eight proofs ahead, and no further | full `stack` on 8 slower machines: seconds; the root's CPU seconds | 40.7, 39.2, 38.1; 53.5, 50.5, 55.9 | 38.9, 39.6, 39.4; 54.9, 53.4, 52.2 |
| checks take at most three quarters of the window, and 24 calls on near storage | 10,000 files on 2 nodes: ms that a pack waits for its turn | 193, 243 | 104, 83 |
| all, with other work of the day | 10,000 files on one node: seconds | 7.6, 7.6, 7.5 | 7.2, 7.4, 7.1 |
| | the same, 20 ms away | 12.3 | 9.3, 9.7 |

Pacing the packs gained nothing by itself, as [once before](proofs.md#what-is-left). On those machines ranks were 5 to 13 s behind the proofs, so packs went to disk all the same.
It stays because checks now leave room, and packs would otherwise take it all at the start. That last change has not run on separate machines.

Passing costs 1% more operations, 3% with `--shuffle` and 5% at 20 ms. With the root killed, four nodes took 10.7 s before and after, but 15,600 operations for 14,200. With it paused they took 10.0 and 10.5 s, and with no fault 9.3 and 10.0, on 8 cores that they filled.

The schedule is earliest deadline first. A name is due at its place in the trace, or earlier by enough that the later names of its directory get their turns. The spacing follows the number of workers, so it suits far storage too.
On NFS and Lustre names take no turns, and the schedule is simply the trace.

## Where the seconds go

**The target of 27 s is met only by the median rank of four machines.** This is a run of 29.5 s there, under a profiler.

| seconds | |
|---|---|
| 22.2 | the floor, which counts one operation for a directory |
| 2.5 | each directory's listing, and the stat that proves it. In a union of directories no stamp shows that names have changed |
| 0.4 | the stats of packs, and of names that passed their turn |
| 1.1 | the start, the window's drains, and the first four seconds at 90% |
| 0.5 to 1.0 | the other machines' last steps |
| 2.3 | the root's machine after those |

The root's machine was 80 to 95% busy from the sixth second on. Of its CPU seconds, ranks had 21, the front 22, the warmer 6, the cache process 24, storage's client 8 and the virtual network 8.
In the cache process 8.7 were checks, 3.5 listings and packs, 2.8 sending, and 4.0 writing packs to disk and reading them back.
No rank can use the first four seconds, since its first misses touch nearly every directory.

On eight slower machines the slowest rank took 38.9, 39.6 and 39.4 s, where adc8a08 took 38.4, 39.1 and 36.3. **So there nothing was gained**, though a node's CPU fell by a sixth, from 59 s to 49.
Storage was done at 26 s and the root's machine at 32. The last were other machines, whose cores were full from the twelfth second on, as they are from a snapshot.
Before that they were half idle: the window had overshot to 224 calls, packs waited up to a second at the root, and a step took 1.0 to 1.7 s. That led to the limit on checks.

## `import` is bound by its cores

Four ranks fill four cores, so each CPU second of anything else costs a quarter of a second. With a warm run of 5.0 to 5.5 s, the node takes 5.5 CPU seconds and the stand-in 2.5. That is 2.0 s, the start is 0.4, and the gates are 0.4.
**So the target of 1.25 is missed.** With a node that cost nothing it would be 1.2.

In five pairs of runs at the end, adc8a08 took 9.4, 9.1, 8.8, 8.3 and 8.9 s, and this code 8.5, 7.3, 9.2, 8.9 and 7.7. Warm runs of that hour took 3.8 to 5.8.
Over a quarter of Python's own CPU time in each launch, that is 1.64 and 1.57. So the shorter waits gained about 4%, which is within the noise.

The node's part is spread thin: calls to storage 0.9, decoding 0.5, storing pages 0.2, the arena's first touch 0.2, FUSE requests 0.4, and Go's scheduler, monitor, stacks and collector 1.0.

## What failed

- **A window that keeps storage's queue short.** It shrinks only when every answer of 200 ms is late, and real bursts let it stand at 15 to 60 calls where 6 fill storage.
  Taking an eighth or a sixteenth of a call off for each late answer halved a stat's median time, from 8 ms to 4, and the wait at gates from 1.3 s to 0.7.
  But `stack` then got 3 to 5% fewer operations a second, and the simulated job on busy cores 1,759 or 1,902 for 1,959. Passing the directory's turns gave more, and cost `stack` 1%.
- **A fixed four calls.** On busy cores that gave only 1,500 operations a second.
- **Beginning the checks before the order was read.** The first listings on NFS then brought no attributes, which `TestSnapshotRuleAndMemoryOnRealNFS` caught.

## Wrong guesses

- I expected the schedule alone to free the ranks. It was the length of each turn that held them, and not the order.
- I meant to remove the root's lanes. Without them a rank's lookup of a directory would wait behind up to 128 guessed ones in the same parent, so they stay for what is not in a trace.
