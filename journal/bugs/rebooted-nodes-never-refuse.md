# After all nodes reboot, only some say "plan a new job", and the others wait with no end
Case: `rebooted-nodes-never-refuse`. Group: `bad-root`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** One or two of five nodes ended, and the rest waited.

**Cause.** A node tries its start three times. The node that stands in for the root ended before the others' last try.

**Fix.** A node whose start has been refused ends with that refusal once it is told that there is no root.

**Test.** `TestANodeWhoseStartWasRefusedDoesNotWaitForANewRoot`. The case is right in 5 of 5 runs.
