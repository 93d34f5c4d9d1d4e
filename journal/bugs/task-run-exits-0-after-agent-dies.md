# After `start`, a `run` on another node exited 0 though its rank had lost its mount

Case: `task-run-exits-0-after-agent-dies`. Group: `one-word`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** That node's supervisor was killed. The rank's `os.walk` found 0 of 20 files, and `run` exited 0.

**Cause.** A run took a socket that closed with no failure for success. Away from the launcher, the other end is the agent, whose death also ends the mount. An agent that had lost its launcher passed runs too.

**Fix.** A run passes only on the word `passed`, which an agent gives only once the launcher has. An agent that has had its last orders refuses new runs. See [the design](../one-word.md).

**Test.** `TestARunFailsIfItsJudgeDiesOrFallsSilent`, `TestARunPassesOnlyOnTheLaunchersWord`, `TestARunThatEndsAfterTheLastOrdersIsNotPassed` and `TestATaskFailsWithItsHostsCacheAndLaterOnesAreRefused`.

**Cost.** A run that outlives its launcher, or whose host has lost touch with it, now fails even if it was right.
