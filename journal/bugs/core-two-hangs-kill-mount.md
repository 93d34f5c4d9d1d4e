# If a node's cache process hung a few seconds after its mount process, the mount was lost
Case: `core-two-hangs-kill-mount`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Reads gave `ENOTCONN`.

**Cause.** The new front waited for the hung cache process, which was replaced only after the mount had been given up.

**Fix.** That of [`front-cannot-be-replaced`](front-cannot-be-replaced.md): a new front needs nothing from the cache to get ready.

**Test.** `TestANewMountProcessStartsWithNothingFromTheCache`. The case is right 5 of 5.
