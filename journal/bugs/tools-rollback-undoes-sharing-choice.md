# After a rollback, a plain save undid `--public=false` or `--public`
Case: `tools-rollback-undoes-sharing-choice`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** Readers came from the version that FILE led to.

**Fix.** They come from the last save's.

**Cost.** None.

**Test.** `TestASaveKeepsTheLastChoiceOfReadersAfterARollback` fails without the fix. The case is right in 5 of 5 runs.
