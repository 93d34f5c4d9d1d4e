# An error in a background `run`'s workers did not fail the driver's `run`
Case: `verdict-background-run-takes-error`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of the fix.

**How it showed.** Workers under `run ... &` got `ESTALE`, the driver's `run` exited 0, and the job completed.

**Cause.** The first form of the new rule told only the `run` that owned the process, and nobody waited for that one.

**Fix.** An error again fails every `run` that is live on the launcher's machine, and those on the error's own host.

**Cost.** Parallel tasks fail together, as in 3cbe8d6.

**Test.** `TestARunFailsForTheErrorsOfItsTimeOnAnyNode` now asserts it, as does the tester's script, which failed without the fix. The case was right in 5 of 5 runs.
