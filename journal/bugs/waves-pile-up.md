# Each wave is let start while those before it still fill storage, so ranks that load in their own orders get EIO

Case: `waves-pile-up`. Status: fixed.

**Found by** an independent tester (a model), whose note follows.

- Kind: needless error
- Needs: plain use, at the system's limits (load). Ranks load different files for over 15 s, from busy storage. Shown with 64 readers a node at 60 operations a second. It should begin below about 400 (inferred).
- Promise: "each wave is as large as storage can serve in time" (docs/prefetch.md). The ranks part ways at once and nothing freezes, so docs/known-issues.md says that waves prevent EIO.
- Shows: expected no error. Got one more node every 15 s, a growing queue, and EIO after about 65 s. Nothing fails. 3 of 3 runs. Control, with one file for each rank: 2 of 2 pass.
- Cause: `startWave` in internal/root/waves.go. When `watchWave` ends at its limit, the next size is the last size times `files / wanted`, and at least 1. Nothing subtracts the ranks that are still loading. Inferred from the code and the root's queue.

**Fix.** No wave starts while the one before waits at storage, for up to 5 minutes. See [one-hold](../one-hold.md).

**Test.** `TestNoWaveStartsWhileTheLastStillLoads`.
