# With `~/.local` linked to stalled storage, recent files on healthy storage gave `ESTALE`
Case: `clock-follows-link-to-stalled-storage`. Status: fixed. It was never released.

**Found by** an independent tester (a model), with two FUSE mounts. The home and the input were on one, and `~/.local` led to the other, whose server was stopped. At d0525c56 the job ran in 2 s.

**Cause.** The planner resolved the way to [its own directory](../long-jobs.md#the-clock) before it read the clock, and hung there. After 10 s the healthy storage counted as too slow to show its clock.

**Fix.** That directory is used only if no symlink is on the way to it. Otherwise the clock is read as before.

**Test.** `TestTheClockIsReadInTreecachesOwnDirectoryIfThatStorageHasOne`, seen to fail.
