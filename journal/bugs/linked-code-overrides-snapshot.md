# In a frozen job, `--snapshot` served a mixture of the saved version and a later one

Case: `linked-code-overrides-snapshot`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The venv linked to a package in the saved directory. That package was the one of the submission, and the rest was as saved.

**Cause.** Linked code was laid over the user's snapshot.

**Fix.** The launch leaves out all linked code in a directory that `--snapshot` serves.

**Test.** `TestASnapshotThatAFrozenJobNamesWinsOverLinkedCode`.
