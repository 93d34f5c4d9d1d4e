# A save after FILE was removed made a shared snapshot private
Case: `tools-restore-then-save-locks-out-group`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Colleagues were denied.

**Cause.** With no FILE, a save followed no version.

**Fix.** It follows the newest.

**Cost.** Removing FILE no longer starts afresh.

**Test.** `TestASaveKeepsItsReadersAfterTheLinkIsRemovedOrRenamed` fails without the fix. The case is right in 5 of 5 runs.
