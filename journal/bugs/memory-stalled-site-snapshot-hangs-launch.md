# A snapshot in `TREECACHE_SNAPSHOTS` on stalled storage hangs a launch that does not need it, and SIGTERM does not end that launch
Case: `memory-stalled-site-snapshot-hangs-launch`. Group: `starting`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The launch printed nothing, and outlasted SIGTERM.

**Cause.** Each snapshot was described with no limit.

**Fix.** All are described at once, with the limit of a launch memory. A late one is ignored, with a notice.

**Test.** `TestALaunchDoesWithoutAStalledHomeOrSnapshotThatItDoesNotNeed` failed without the fix. The case is right 5 of 5.
