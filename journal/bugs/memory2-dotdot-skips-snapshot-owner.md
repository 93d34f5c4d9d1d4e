# A snapshot named with `..` skipped the check of who had made it

Case: `memory2-dotdot-skips-snapshot-owner`. Section: none, a new find. Status: fixed.

**Found by** an independent tester (a model) of the fixes to snapshots and memories.

**How it showed.** After a purge of sticky scratch, `--snapshot ../env.snap` ran a program from another user's snapshot of that name, which the absolute name refused.
The advice to save again also named a version for `--out`.

**Cause.** A flag's path with a `..` had all its symlinks resolved, the last one too. So the check saw only the version, in a directory whose owner it trusts.

**Fix.** Every flag's path goes through `job.Absolute`, which follows only a link that comes just before a `..`.

**Test.** `TestPlanKeepsASnapshotsOwnNameAfterDotDot`, seen to fail without the fix.
