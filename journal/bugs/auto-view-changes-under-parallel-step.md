# A step that began beside a `run` had its view changed when that ended
Case: `auto-view-changes-under-parallel-step`. Group: `one-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Each task read `old` and then `new` from one path.

**Cause.** Only processes younger than the host's supervisor counted as users.

**Fix.** Every step that began after the launcher counts, and any process that names the prefix. See [the handover](../giving-back.md).

**Test.** `TestWorkThatBeganWithALaunchKeepsItsViewThoughNothingNamesThePrefix`. The case was right 5 times of 5.
