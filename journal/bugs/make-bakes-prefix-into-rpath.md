# A step linked with the prefix
Case: `make-bakes-prefix-into-rpath`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** A program built with `-rpath $DEP_DIR/lib` later loaded another library.

**Cause.** With no flag, every path into installed software was rewritten to go by the prefix, and scripts were searched for words to tell when that was unsafe.

**Fix.** With no flag only the program gains the prefix, and no variable is rewritten. Modules now need `--software`. See [only-the-program](../only-the-program.md).

**Test.** `TestOrdinaryJobsAreTheSameWithAndWithoutTheCache`, job `link`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
