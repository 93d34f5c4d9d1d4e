# Last fetches that were put off held up all other fetches, or waited past the deadline

Case: `last-fetch-holds-its-turn`. Section: 10. Status: fixed.

**Found by** a reviewer (a model) of the code.

**How it showed.** After a trial, ranks asked for 150 files that had one fetch left, and a new file then took 13.8 s. When the heir's reads stalled too, such a file gave `EIO` after 25 s, though three nodes could read it.

**Cause.** [The wait after a trial](second3-one-item-blocks-handover.md) came within the fetch's turn at storage, and ran from the latest trial.

**Fix.** It comes before the turn, and runs from the first trial of the last 15 s. The new file now comes at once, and the other after 15 s. A trial that comes late is [dated back](core4-trial-outlasts-deadline.md).

**Test.** `TestLastFetchesThatArePutOffHoldUpNoOther` and `TestASecondTrialDoesNotPutALastFetchOffAgain`, seen to fail.

**Tried and wrong.** The first test passed without the fix while its new file was on another mount, which has a lane of its own. A read that has failed still keeps its turn while it waits to try again: otherwise an outage would cost every queued item a fetch.
Up to three of those 150 files gave `EIO`, in 2 runs of 7 without the fix and 6 of 12 with it. Where the reason was read, they had no fetch left: they take 135 MB, and the caches had 80 MiB.

[Hedges](../bad-root.md) have since replaced trials, and the second test. A last fetch is still put off after a failure, and the first test now checks that wait: moved into the turn, it holds a new chunk up for 19 s.
