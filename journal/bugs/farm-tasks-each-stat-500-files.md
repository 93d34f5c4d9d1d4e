# Each task of a farm had storage asked about 500 files

Case: `farm-tasks-each-stat-500-files`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After `start --software .`, 80 tasks that read only cached files cost 44,145 operations, past `--storage-ops`, and took 24 s in place of 3.

**Cause.** Each step had the launcher check anew whether cached software had changed, one step at a time, and only for a warning.

**Fix.** The launcher makes six checks at will, and then one in 10 s. Other steps get the last answer, so their warning can be that late. The end report makes its own check.

**Test.** `TestAFarmOfStepsSharesItsChecksOfStorage`.
