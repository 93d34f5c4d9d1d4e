# A lone rank read sources a tenth slower from far storage

Case: `only-chunk-slows-lone-rank`. Status: fixed.

**Found by** an independent tester (a model). One rank read 600 sources of 9 kB in order, from a `--software` tree with 15 of them and a `__pycache__` in each directory.

**Cause.** f92d8b73 had [a file's only chunk wait for a round](../fewer-looks.md). A step of a sweep then waits for two rounds, which is the likely reason. The waits were not traced.

**Fix.** That commit is reverted, with its tests. It had saved about 1% of a full first launch's operations, and no time.

**Figures.** These are seconds, from runs in turn on a machine that had other work.

| storage | runs of each | with f92d8b73 | without |
|---|---|---|---|
| 10 ms away | 4 | 6.4 to 7.2 | 5.8 to 6.7 |
| 20 ms away | 3 | 11.6 to 12.0 | 10.0 to 10.2 |

Near storage showed no loss, and at 400 operations a second the rank was about 7% faster with the three changes of that entry than with none.
The commit gave no wrong bytes when files were rewritten, truncated or renamed over, or their directories swapped, during a read.

**Test.** None, since the loss shows only in time.
