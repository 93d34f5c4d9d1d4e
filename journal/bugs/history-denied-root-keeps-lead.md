# A root that alone is denied its reads keeps the lead though hedge after hedge succeeds, so ranks on healthy nodes get EIO
Case: `history-denied-root-keeps-lead`. Group: `bad-root`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Only the root's reads got `EACCES`. It stayed the root, and 5 of 8 reads gave `EIO`.

**Cause.** The hedge's grant ended the root's own call, and the root took any end for a success.

**Fix.** The root has finished a race only if storage has answered its own call.

**Test.** `TestACallThatEndsInFailureHasNotBeenAnswered`, which covers storage's part and not the handover. The case is right in 5 of 5 runs.
