# A chain of symlinks that storage resolves gives `EACCES` or `ENOENT` by the prefix
Case: `launch2-link-chain-false-answer`. Section: 5. Status: open.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** With `machine -> /` and `value -> machine/tmp/staged`, `[ -f value ]` is false, and the job exits 0.

**Cause.** The tester traced the `EACCES` form to [the fix that keeps links inside the prefix](truth-link-leaves-prefix.md): the first link gains the prefix, and a node's own disk is refused there with an errno that counts as an answer.
The `ENOENT` form is older: only the `..` with which a target begins are examined.

**Fix.** None yet. That fix stays, since without it such a link let writes reach storage.
