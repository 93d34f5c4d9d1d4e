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
@ROWS@

The schedule is earliest deadline first. A name is due at its place in the trace, or earlier by enough that the later names of its directory get their turns. The spacing follows the window, so it suits far storage too.
On NFS and Lustre names take no turns, and the schedule is simply the trace.

## Where the seconds go

@SECONDS@

## `import` is bound by its cores

Four ranks fill four cores, so each CPU second of anything else costs a quarter of a second. With a warm run of 5.0 to 5.5 s, the node takes 5.5 CPU seconds and the stand-in 2.5. That is 2.0 s, the start is 0.4, and the gates are 0.4.
**So the target of 1.25 is missed, at 1.53 to 1.6.** With a node that cost nothing it would be 1.2.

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
