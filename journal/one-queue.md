# How long can a rank wait at the root?

Nobody could say. A fetch waited in its directory's lane, in the queue and for a round of looks, and the launch memory's checks had a schedule, workers and a list of hurried ones.
Each had its own lock and timer. And [64 hung demands shut out a whole file system](bugs/hung-demands-block-healthy-files.md).

## The design

Package `root/queue` has no clock, lock or goroutine. `Advance` returns the calls to start, the grants to reserve, the rounds to begin, the mounts to probe, and when to call it again. `root/turn.go` carries that out.

| was | is |
|---|---|
| a lane for each directory, in front of the queue | `Call.Exclusive`: the queue passes over a stat whose directory is taken |
| the checks' schedule and workers | a line of their own, with the same limit. 2,048 checks wait in order of use, and the queue finds those whose directories are free |
| a list of hurried checks, with its own limit | `Call.Hurry`, and the same line among the demands |
| parties of answers, gone through every 5 ms | a stage of a call, with counters and an exact time |

No answer leaves before its round, a call that waits for one holds neither a place nor its directory, and a hung call leaves the windows if a later call or a probe is answered.

**The bound.** A demand waits for at most a second, for the other ranks' demands twice over, and for the calls at storage. Hung calls add 2.25 s, and as much again for each 64 hung demands up to `--storage-calls`.
A test checks that on 24 seeds, with up to 200 ranks, 1,000 guesses of four sizes and 1,000 hung calls. Its longest waits are 0.9 s with none hung, and 9.1 s with 688.

**What stayed outside.** The waits for a last fetch, for slow readers and for an overlapping range. They come before the queue and hold no place. Each ends by the clock or by another fetch, and may send its fetch back to look for a copy.
Lookups and overdue reads still take turns. With one order by due time, each lookup of a chain would wait behind all overdue reads.

The first version widened a stuck window at any event, and not on its 125 ms tick, and looked at the queue after each reservation. Two simulations then failed, one with a slowest call of 14 s for 6.5.
With both put back they gave the old times to the nanosecond. So those tests turn on the order of events.

The schedule began a large directory's checks early, wherever the trace had them. They now begin at most 2,048 checks ahead, so a trace that ends with such a directory may take longer. That was not measured.

The queue saves 233 tokens, where 2,000 were hoped for. The lines, windows and batches are as large as before, and a pure core needs a driver.

## Figures

These are storage's operations for 10,000 files on 2 nodes, one run each unless two are given. The machine was several times overloaded, which makes rounds smaller, so no time counts.

| | d0525c56 | one queue |
|---|---|---|
| first launch | 39,242 | 39,246; 40,016 with [plain lookups of guessed directories](bugs/core-one-hung-name-blocks-directory.md) |
| second launch | 14,045 | 14,189 and 14,208 |
| the same, 20 ms away | 15,327 | 15,056 |
| the same with `--shuffle`, 16 ranks | 20,761 | 23,284 and 18,623 |
| a real `import`: first; second | 17,202; 7,448 | 17,814; 7,374 |
| 4,000 files: second launch of `mixed` | 4,746 | 4,910 |
| 4,000 files, root killed: first; second | 16,249; 7,275 | 16,014; 7,546 |
| 4,000 files: a bystander's `ls -l`, mean ms | 89 | 96 |
| 40,000 files: a save; a save of the unchanged tree | not run | 129,200; 49,800 |

So the queue gains no operations. The root's RAM in a second launch rose by about 60 MiB, with the checks that wait. Each that had ended kept its fetch too, which was mended after that count.

On a quiet machine, with 10,000 files on 4 nodes of 4 ranks, three runs each in turn:

| seconds; operations | d0525c56 | 42b26862 |
|---|---|---|
| first launch | 22.4 to 23.1; 38,900 | 22.7 to 23.0; 39,600 |
| second launch | 7.6; 13,500 | 7.6; 13,700 |
| the same with `--shuffle` | 13.1 to 13.7; 21,500 | **14.2 to 15.0; 25,400** |

At full size, in turn, d0525c56 took 89.1 to 89.7 s and 159,400 to 161,600 operations for a first launch, and 09e7c8d7 89.9 to 92.3 s and 163,600 to 165,300. Second launches took 29.3 to 29.5 s with both.

A shuffled second launch has become a tenth slower. The cause was [checks that repeated ranks' own stats](fewer-looks.md), which is mended.

## Why the launches miss their targets

- **A first launch** is to take 35,000 for 10,000 files. It has about 33,400 that are no looks, of which 550 are the stats of guessed directories. Looks are 3,500 after chunks, 1,700 for guesses, and 1,350 for what is demanded or fetched ahead.
- **A second** is to take 12,750. It has 12,300 that are no looks. Its 550 directories are a chain, which takes 50 rounds and 750 looks, and the checks take 1,000.
- **With `--shuffle`** the trace is in no order, so a round of checks has 90 looks where it has 35. They come to 3,000, and ranks' own stats take 2,100 more.
- **Scattered reads of input that outgrows the caches** take 18,800 operations where storage alone takes 4,350. A read of 12,000 bytes is 2.3 requests for pieces, a stat and a look. Even with one request that is three times storage's own.

## What was tried

| change | case | without | with | kept |
|---|---|---|---|---|
| content comes with stats only until 16 MiB are unread | sizes of 1,500 images | 307 MB; 4,694 | 20 MB; 2,245 | yes; `samples` and `stack` cost the same |
| directories that a trace has used are no guesses | plain lookups in a second launch, each with a stat | 804 | 59 to 417 | yes |
| guessed chunks of software join rounds (8d7f5011) | first launch | 40,016 | 39,299 and 39,489 | no |
| all of a trace's directories are listed first, and checks never take the short wait | second launch | 13,451 | 13,765; 13,569 with the second alone | no |
| a rank's stat of a name that has a check waits as a hurried check does | `--shuffle` | 18,623 | 17,051 | no |
| and takes its directory's turn | `--shuffle` | 17,051 | 17,141 | no |

Chunks in rounds cut their own looks from 3,535 to 2,298, and those of guesses rose from 1,726 to 2,446. Only 64 MiB may wait, since it is lost with the root. So rounds came more often, and 415 answers found no room.
The slower stats would cost a rank up to 50 ms a file, and no quiet machine was at hand to show what that does to an `import`.
