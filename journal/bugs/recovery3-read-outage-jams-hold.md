# Failing reads spent all the fetches of a preload

Case: `recovery3-read-outage-jams-hold`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the fixes of recovery, and one of the core, as `core3-preload-spends-fetches`.

**How it showed.** Reads failed for 15 s, and ranks were still held a minute after.

**Cause.** [Failed requests count](recovery-lost-replies.md), and were spaced to suit a rank's deadline, which a hold does not have.

**Fix.** A preload takes an item's last fetch 50 s after the second has failed. Reads that fail for longer still lose the launch, loudly.

**Test.** `TestAPreloadKeepsItsLastFetchThroughALongOutageOfReads`. The cases were seen to fail before the fix.

**Tried and wrong.** 75 s held ranks for over a minute after an outage of 15 s.
