# `save --group` opened a closed `FILE.versions`, with the public versions in it
Case: `safety2-group-save-reopens-public-versions`. Section: 1. Status: fixed.

**Found by** an independent tester (a model) of the fixes for saving snapshots.

**How it showed.** The user had taken a public snapshot back with `chmod` on the directory. The next save let a stranger read it.

**Cause.** The fix for [a failed save](operator-failed-save-locks-out-group.md) opened the directory for any shared version.

**Fix.** Only `--group` or `--public` opens it, and only if those readers cannot enter. The save is refused if that would open an earlier version to anybody.

**Test.** `TestASaveDoesNotReopenVersionsThatTheUserHasClosed`, seen to fail without the fix.
