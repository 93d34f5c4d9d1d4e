# The advice named a flag that was given
Case: `flat-rpath`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** `--software` left libraries outside `bin` and `lib` on storage.

**Cause.** Only samples in those two directories were read for RPATHs.

**Fix.** The headers of all binaries are read, until one names the tree. See [only-the-program](../only-the-program.md).

**Test.** `TestANamedTreeGoesInPlaceWhereThePrefixIsNotEnough`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
