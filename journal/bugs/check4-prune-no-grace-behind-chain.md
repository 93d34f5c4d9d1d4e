# `prune` gave no grace to a version that a chain of links had just left

Case: `check4-prune-no-grace-behind-chain`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the fixes of snapshots and of the launcher.

**How it showed.** With `paper.snap -> releases/current -> V1`, `releases/current` was moved, and the next `prune` deleted V1.

**Cause.** A version with no note was dated by the last change of FILE's directory, which a link elsewhere does not touch.

**Fix.** Its week begins when `prune` first finds it unused. So versions that an earlier release replaced stay a week longer.

**Test.** `TestAVersionThatAChainOfLinksHasJustLeftGetsItsGrace`, seen to fail without the fix.
