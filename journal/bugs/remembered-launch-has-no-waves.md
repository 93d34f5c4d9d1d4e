# A large launch whose memory lacks most of its software has no waves, and ranks get EIO

Case: `remembered-launch-has-no-waves`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: the system's limits (load)
- Promise: docs/prefetch.md, "Waves". The brief: the root must not drown when all nodes ask at once.
- Shows: the memory has one file, and each rank opens a file of its own. The control has no earlier launch.
- Cause: remembered launches are exempt from waves.

**Fix.** The exemption is deleted, also for a site's snapshots. A large later launch takes up to 2 s longer. See [one-hold](../one-hold.md).

**Test.** `TestARankOfALargeLaunchWaitsForItsWaveEvenIfTheLaunchIsRemembered`.
