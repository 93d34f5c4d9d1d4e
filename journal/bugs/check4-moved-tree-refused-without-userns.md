# Where user namespaces are forbidden, a moved tree's snapshot was refused, though the prefix could serve it

Case: `check4-moved-tree-refused-without-userns`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the fixes of snapshots and of the launcher.

**How it showed.** `run --snapshot` exited 1 for a tree behind a symlink. It had worked before.

**Cause.** A [better message](operator4-snapshot-of-moved-tree.md) was given in the plan, before it is known whether anything will be bound.

**Fix.** That check is undone. The case passes again.

**Test.** None: the code is as it was.
