# Since 1afbab37, a launch from a snapshot by the prefix hangs if any variable names a path on other, stalled storage
Case: `variable-on-stalled-storage-hangs-snapshot`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The launch was silent until the server was resumed.

**Cause.** The fix of [`tools-symlinked-path-skips-snapshot`](tools-symlinked-path-skips-snapshot.md) followed paths with no limit.

**Fix.** All are followed at once, with a limit. The launch names those that are late.

**Test.** `TestAVariableOnStalledStorageDoesNotHoldUpASnapshot` failed without the fix. The case is right 5 of 5.
