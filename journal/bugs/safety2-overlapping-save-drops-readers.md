# A save with no flag took a snapshot from the group that had just been given it
Case: `safety2-overlapping-save-drops-readers`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the fixes for saving snapshots.

**How it showed.** It began during `save --group`, and ended after it.

**Cause.** Its readers were those of the version that was there at its start.

**Fix.** Such a save fails if the present version's readers have changed meanwhile.

**Test.** `TestASaveWithNoFlagDoesNotUndoSharingThatEndedMeanwhile`, seen to fail without the fix.
