# A job that ended just after its automatic cache had started left a directory in `/tmp`
Case: `starter-leaves-its-directory`. Group: `later`. Status: fixed.

**Found by** the developer (a model), in repeated runs of `TestAJobWithItsOwnProcessIDsGetsACache`: 2 of about 600 never became clean.

**Cause.** By reading, and not traced: the listener killed the starter and tidied up at once. The starter could still have its directory locked, or be half-way through removing it.

**Fix.** The listener gives a starter a second to end, and a second more to die.

**Test.** `TestAStarterHasEndedBeforeItsListenerTidiesUp` uses what the fix added, so it was not run on the old code. The first test has since passed some hundreds of runs, which is too few to prove the cause.
