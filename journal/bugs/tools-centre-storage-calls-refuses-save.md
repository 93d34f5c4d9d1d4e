# A centre's default of `storage-calls` above 96 made every save and diff fail
Case: `tools-centre-storage-calls-refuses-save`. Group: `tools`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** One default serves flags with two ranges.

**Fix.** A default that the user did not type is lowered to what a save can make.

**Cost.** None.

**Test.** `TestASaveTakesADefaultOfCallsThatOnlyALaunchCanMake` fails without the fix. The case is right in 5 of 5 runs.
