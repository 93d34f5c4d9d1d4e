# A save after FILE was removed made a shared snapshot private
Case: `tools-restore-then-save-locks-out-group`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Colleagues were denied.

**Cause.** With no FILE, a save followed no version.

**Fix.** It follows the newest.

**Cost.** Removing FILE no longer starts afresh.

**Test.** `TestASaveKeepsItsReadersAfterTheLinkIsRemovedOrRenamed` passes, and has not been run without the fix. The case was right in its one run. The five runs that confirm a fix are still to do.
