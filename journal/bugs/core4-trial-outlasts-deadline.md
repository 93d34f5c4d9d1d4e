# A late trial turned a stall of 14 s into `EIO`

Case: `core4-trial-outlasts-deadline`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the core.

**How it showed.** In a second pass over large input, reads stalled for 5 s, and 52 s later for 14 s. A rank got `EIO` 11 s after storage was back. With `--deadline 10s`, one stall of 5 s did it.

**Cause.** The heir put last fetches off for 15 s from the trial, which had come 12 s into the rank's wait.

**Fix.** A trial is dated no later than about 4 s after its oldest read got stuck, in proportion to the deadline. The read now takes 20 s, or 7.5 s of 10. The heir still waits out that time, though storage is back sooner.

**Test.** `TestALateTrialPutsALastFetchOffOnlyForWhatIsLeftOfARanksPatience`, seen to fail.

**Tried and wrong.** Nothing else was tried.

[Hedges](../bad-root.md) have since replaced trials, and their unit tests.
