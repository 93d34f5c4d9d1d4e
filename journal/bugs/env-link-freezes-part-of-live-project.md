# One symlink to a tool froze a subpackage of a live project

Case: `env-link-freezes-part-of-live-project`. Status: fixed.

**Found by** an independent tester (a model). It came with 8ac0846c, and was never released.

**How it showed.** The environment's `bin` linked to `tools/plot.py` in a project that was not frozen. After an edit, the new `train.py` imported the old `tools/metrics.py`, and the job exited 0.

**Cause.** A directory of plain modules was frozen if all that it could load was known. Nothing asked what could load it.

**Fix.** [That rule is deleted](../outline.md#symlinks). The directory stays live, and `submit` names it.

**Cost.** To freeze a linked Python file needs `submit --software`, as at a7cbcbe9.

**Test.** `TestALinkedPythonFileRunsInOneVersionWithItsNeighbours`.
