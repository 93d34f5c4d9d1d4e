# A `chgrp` hid a rollback from `prune`
Case: `tools-prune-forgets-rollback`. Group: `kept`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A version went under its job.

**Cause.** The link's times were compared with its version's change time.

**Fix.** A save records its link's change time in a receipt, `FILE.versions/.published`.

**Cost.** The first save after an upgrade starts every week again.

**Test.** `TestStampingTheNewestVersionHidesNoRollback` fails without the fix. The case is right in 5 of 5 runs.
