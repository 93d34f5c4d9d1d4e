# A `chgrp` hid a rollback from `prune`
Case: `tools-prune-forgets-rollback`. Group: `kept`. Status: open. The fix below is in place, but its case has not had five runs.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A version went under its job.

**Cause.** The link's times were compared with its version's change time.

**Fix.** A save records its link's change time in a receipt, `FILE.versions/.published`.

**Cost.** The first save after an upgrade starts every week again.

**Test.** `TestStampingTheNewestVersionHidesNoRollback` passes, and has not been run without the fix. The case was right in its one run. The five runs that confirm a fix are still to do.
