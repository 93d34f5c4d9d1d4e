# Once its front had died, a rank with only input could start no program by name

Case: `check4-shim-path-dead-mount`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** `env` and `timeout` failed with `ENOTCONN`, so the rank could not save its results.

**Cause.** [A fix](launch3-rank-submits-prefix.md) put a directory of the mount first on its `PATH`.

**Fix.** [That directory](check4-rank-shim-spoils-submit.md) is now outside the mount.

**Test.** `TestARankWithTheShimsAndOnlyInputRunsProgramsAfterItsMountProcessHasDied`, seen to fail.

**Tried and wrong.** Nothing else was tried.
