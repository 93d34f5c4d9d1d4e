# A frozen linked script imported live code once its module became a package

Case: `linked-module-loses-to-new-package`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `model.py` became `model/__init__.py` while the job waited. The old script ran with the new package, and the job exited 0. A new compiled file with an unchecked hash did the same.

**Cause.** The saved modules were laid over their live directory, and Python prefers such new names to them.

**Fix.** [Linked scripts and modules are no longer saved](../outline.md#symlinks). They are wholly live, or wholly frozen by the `--software` that `submit` names.

**Test.** `TestALinkedPythonFileRunsInOneVersionWithItsNeighbours`.
