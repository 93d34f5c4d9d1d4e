# A call took over 30 s while roots were struck and tiny caches fetched again
Case: `tiny-caches-passes-deadline`. Group: `deadline`. Status: fixed.

**Found by** CI, now and then, in `TestNoCallPassesTheDeadlineWhileRootsAreStruckAndTinyCachesRefetch`. The last was a populating read of 256 KiB that took 30.003 s.

**Cause.** A build that logged each request, with the age that the mount gave its call, showed three ways in which that age was lost. No run of it reached 30 s.

| the call | time that was not counted | fix |
|---|---|---|
| It read page by page. Waits under 250 ms left no record, so 2 s of them cut its history. | 24 s | The short waits of a call whose range is seen add up. |
| It queued behind a `mkdir`, `symlink` or `link`, which waited for a slow lookup that then succeeded. | 16 s | After a wait of 2 s the mount looks for such a write, and then for the calls behind it. |
| It waited for another thread's lookup of a symlink, and made the next request itself. | 11 s | After a wait of 2 s for a symlink, the mount looks for the calls that pass through it. |

The first fits CI's failure, and had become likely with 13137a22. In a full job the kernel's read-ahead is turned down, and only `read` and `pread` told their range. So a populating call made 64 fetches in a row. It now tells its range too.

**Test.** `TestBriefWaitsOfOneReadAddUp`, `TestACallThatUsesAMappingTellsWhichPagesItNeeds`, `TestACallThatQueuedBehindAMkdirInheritsTheWaitThatKeptTheMkdir` and `TestACallThatWaitedForAnothersSymlinkKeepsItsDeadlineBeyondIt`.

**Runs.** Two or three at once, on 32 busy cores. Those of 0bdacff8 had that log.

| | runs | broken promises | slowest call, seconds | excused errors | calls in a run |
|---|---|---|---|---|---|
| ee62eeb2 | 6 | none | 20.5 to 23.5 | 7 to 19 | about 5,100 |
| 8ddf5a4e | 3 | none | 23.7 to 26.1 | 2 to 6 | about 2,800 |
| 0bdacff8 | 55 | none | 18.4 to 26.9 | 0 to 18 | about 2,600 |

Two more runs of 0bdacff8 ran out of process IDs, and three were cut short. The scenario overloads storage, so its slowest calls still end at the mount's limit of 26 s. It makes fewer calls than at ee62eeb2; the likely cause is [pieces](../fetch-budget.md).

**Cost.** A look at the mount's users took a median of 30 ms on those cores, and one at all threads 90 ms. The first form of the fix failed right jobs: see [one](many-prompt-reads-run-out-of-time.md) and [the other](refused-mkdir-chains-separate-calls.md).
[Edge cases](../../docs/edge-cases.md#rare-exceptions-to-the-promises) lists the waits that are still unseen.

**Tried and wrong.** A look at all threads after each slow lookup took 0.3 s, and often 0.9. `MayHedge` was suspected, and nothing in the logs led to it.
