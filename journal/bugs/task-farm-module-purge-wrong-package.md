# `module purge` left the module's package first
Case: `task-farm-module-purge-wrong-package`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** A script two levels down imported the module's 1.0, not the venv's 2.0.

**Cause.** With no flag, every path into installed software was rewritten to go by the prefix, and scripts were searched for words to tell when that was unsafe. Lmod did not know the rewritten entries as its own.

**Fix.** With no flag only the program gains the prefix, and no variable is rewritten. Modules now need `--software`. See [only-the-program](../only-the-program.md).

**Test.** `TestOrdinaryJobsAreTheSameWithAndWithoutTheCache`, job `purge`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
