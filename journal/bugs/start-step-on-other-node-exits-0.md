# After `start`, a `run` on another node exited 0 after its rank's error
Case: `start-step-on-other-node-exits-0`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The rank read 2 of 3 files, and the script went on under `set -e`.

**Cause.** `run` read a file of failures that only the launcher's machine has.

**Fix.** Each `run` signs in with the launcher or its node's agent, and is told before the process has its error. The file is gone. See [the rule](../errors-need-a-reporter.md).

**Cost.** One local connection for each `run`.

**Test.** `TestARunFailsForTheErrorsOfItsTimeOnAnyNode`, which failed without the fix. The case was right in 5 of 5 runs.
