# A tool that was linked into an environment's `bin` ran its old script with its new modules

Case: `linked-command-runs-mixed-versions`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** After a `git pull` in the tool's directory, the job printed "script 1 module 22", and exited 0.

**Cause.** Imports were followed only from the links in the user's code.

**Fix.** By [the rule for symlinks](../outline.md#symlinks), a linked script is live with its modules, wherever the link lies.

**Test.** `TestALinkedPythonFileRunsInOneVersionWithItsNeighbours` and `TestAllElseThatSymlinksLeadToIsWhollyLiveAndNamed`.
