# A chain of symlinks that storage resolves gives `EACCES` or `ENOENT` by the prefix
Case: `launch2-link-chain-false-answer`. Section: 5. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** With `machine -> /` and `value -> machine/tmp/staged`, `[ -f value ]` is false, and the job exits 0.

**Cause.** The tester traced the `EACCES` form to [the fix that keeps links inside the prefix](truth-link-leaves-prefix.md): the first link gains the prefix, and a node's own disk is refused there with an errno that counts as an answer.
The `ENOENT` form is older: only the `..` with which a target begins are examined.

**Fix.** The `EACCES` form now [fails the job](steps2-local-disk-denial-exits-0.md), and the `ENOENT` form [reads the file](steps2-link-climbs-after-link.md).

**Test.** Those of the two.

**Tried and wrong.** To let the first link leave the prefix again would let writes reach storage.
