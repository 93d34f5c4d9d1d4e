# Pruning one snapshot deleted the only version of another
Case: `safety2-prune-takes-other-snapshot`. Section: 2. Status: fixed.

**Found by** an independent tester (a model) of the fixes for saving snapshots.

**How it showed.** Both had `FILE.versions` linked to one directory.

**Cause.** Nothing in that directory said whose versions it held.

**Fix.** A directory that is reached by a link gets a link back to FILE. `save` and `prune` refuse one that another snapshot still leads to.

**Test.** `TestTwoSnapshotsCannotShareADirectory`, seen to fail without the fix.
