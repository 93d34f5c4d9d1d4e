# A frozen script that is a symlink imported live modules

Case: `linked-script-imports-live-neighbours`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The script was the frozen one, the module beside it was the edited one, and the job exited 0.

**Cause.** Python searches the directory of the script's real path, and only the script was saved.

**Fix.** The script [stays live with its modules](../outline.md#symlinks), and `submit` names the flag that freezes both.

**Test.** `TestALinkedPythonFileRunsInOneVersionWithItsNeighbours`.
