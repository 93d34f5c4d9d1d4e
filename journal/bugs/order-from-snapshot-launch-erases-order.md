# An order from a launch of the snapshot replaced the snapshot's own

Case: `order-from-snapshot-launch-erases-order`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The save succeeded, and later launches fetched more.

**Cause.** Such a record names parts of the snapshot's file, and only the few files that were read live.

**Fix.** An order that names parts of the snapshot being saved is refused.

**Test.** `TestAnOrderOfALaunchFromTheSnapshotIsRefused`.
