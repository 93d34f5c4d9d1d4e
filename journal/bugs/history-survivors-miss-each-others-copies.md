# With most nodes down, a rank gets EIO for files that a node beside it has cached
Case: `history-survivors-miss-each-others-copies`. Group: `bad-root`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With 4 of 7 nodes lost, over 20 of 180 reads of cached files gave `EIO`.

**Cause.** A node asked only those before it in the tree, and the standbys.

**Fix.** The detours of `scale-cut-between-two-racks-fails-job` reach other survivors, and a stranded node asks the item's keepers. In a large job, a copy that only some unrelated node has can still be missed, since only a root searches all nodes.

**Test.** `TestSurvivorsWithNoRootReadEachOthersCopies`. The case is right in 5 of 5 runs.
