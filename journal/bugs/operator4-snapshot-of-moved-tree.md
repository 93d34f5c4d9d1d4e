# No job can use a snapshot once a symlink stands in the way to its tree

Case: `operator4-snapshot-of-moved-tree`. Section: 9. Status: open.

**Found by** an independent tester (a model) of the operator's tools, and of two users on one node.

**How it showed.** After `mv project new/; ln -s new/project project`, every launch failed, and said that the tree had been moved after the job was planned.

**Cause.** The cache is bound at the path that was saved, and a bind needs a real directory there.

**Fix.** Only the message, which now names that cause too, and a remedy. A refusal in the plan was [undone](check4-moved-tree-refused-without-userns.md). To serve the snapshot where the link leads was rejected. With `env -> env-v2`, it would give the old tree's bytes to whoever reads `env-v2` by its own name.

**Test.** The case, which is expected to fail.
