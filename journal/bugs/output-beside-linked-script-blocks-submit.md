# `submit` failed if jobs wrote output in a directory above two linked scripts

Case: `output-beside-linked-script-blocks-submit`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It said that the directory had changed while the tree was being read, in three of four runs.

**Cause.** The scripts were saved from their common directory, which then had to be at rest.

**Fix.** By [the rule for symlinks](../outline.md#symlinks), a linked script is not saved, and its directory is named.

**Test.** The case itself, and for the rule `TestALinkedPythonFileRunsInOneVersionWithItsNeighbours`.
