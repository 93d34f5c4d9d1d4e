# `snapshot diff` changed the tree that it checked

Case: `operator-diff-disables-site-snapshot`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a `diff` by its owner, every launch ignored a centre's snapshot. Once those were checked file by file, what was left was a false warning with `--snapshot`, and `ESTALE` for a job that had yet to list the top.

**Cause.** `diff` read storage's clock by making a directory in the tree's top.

**Fix.** It does that only on the way to the tree's parent or to the snapshot. If it can write in neither on that storage, a clock that runs ahead makes it refuse what has just changed.
The warning goes by the top's names and their stamps, so a launch's probe there does not set it off.

**Test.** `TestDiffLeavesNoTraceInTheTree`, seen to fail without the fix.
