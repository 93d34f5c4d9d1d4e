# Gates in another order fetched unused files, and kept the old trace

Case: `gates-out-of-order-earn-too-much`. Section: 9. Status: fixed. It was in no release.

**Found by** an independent tester (a model).

**How it showed.** With 44198ce4 and 63dc5524, each gate that ranks reached before its step was earned released more steps, anywhere in a snapshot's trace.
These are later launches on one node, from a snapshot that fits, in storage operations. Each was run once or twice.

| launch | no cache | without that rule | with it | with 5bd6e581 too |
|---|---|---|---|---|
| 8 of a trace's 80 files of 16 MiB, at random | 153 | 660 | 1,089 | 658 |
| 16 of them | not measured cold | 937 | 1,422 | 943 |
| 20,000 files of 32 KiB, shuffled | | 1,150 | 1,171 | 1,159 |
| the same shuffled order again | | 745 | 1,178 | 1,157 |
| and again | | 714 | 1,169 | |

On a busy machine, the last row took 3.0 s without the rule and 7.9 s with it. The rule did speed up a launch in reverse order, from 11.4 to 3.6 s.

**Cause.** A large file is a step by itself, so the waste grew with the square of the files that were read.
And a step that is earned before ranks reach its gate counts as repeated. Nearly all were, so the launch's trace did not count as new.

**Fix.** The rule is gone. [Some waste is left](trace-fetches-unused-large-files.md).

**Tests.** `TestAFewOfASnapshotsLargeFilesInAnotherOrderEarnOnlyTheirNeighbours` and `TestALaunchInAnotherOrderMakesANewTrace`. Both were seen to fail with the rule.

**Tried and wrong.** 5bd6e581 counted such gates by their steps' names. That ended the added waste, but still kept the old trace.
