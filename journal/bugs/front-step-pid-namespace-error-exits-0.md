# A failed read was not counted in a step with its own PID namespace
Case: `front-step-pid-namespace-error-exits-0`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The rank got `ESTALE`, and the node exited 0.

**Cause.** FUSE numbers callers as the mounter knows them, and the mount process looked that number up in its own namespace.

**Fix.** The step sends its namespace with the connection, and at an error the caller is found by `NSpid`. One that is not found counts.

**Cost.** A scan of `/proc` for each error in such a step.

**Test.** `TestAFailedReadCountsInAStepWithItsOwnMountAndProcessIDs`, which failed without the fix. The case was right in 5 of 5 runs.
