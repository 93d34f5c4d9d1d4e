# A user's own source and output were frozen
Case: `own-module-output-frozen`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** Three steps resumed as `1 1 1`, not `1 2 3`.

**Cause.** With no flag, every path into installed software was rewritten to go by the prefix, and scripts were searched for words to tell when that was unsafe.

**Fix.** With no flag only the program gains the prefix, and no variable is rewritten. Modules now need `--software`. See [only-the-program](../only-the-program.md).

**Test.** `TestOrdinaryJobsAreTheSameWithAndWithoutTheCache`, job `own_module`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
