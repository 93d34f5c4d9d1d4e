# Input that `--path` named was frozen, if the code linked to a part of it

Case: `frozen-link-hides-named-input`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The data set had a `download.sh`. The job read labels that had since been corrected, with exit 0.

**Cause.** Since 2b59af1c, one script near its top had a linked directory saved whole.

**Fix.** [Only its code and packages are saved](../outline.md#symlinks), and `submit` says where.

**Test.** `TestOnlyTheCodeOfALinkedDirectoryIsFrozen`.
