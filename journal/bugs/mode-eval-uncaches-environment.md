# A word in the command left the environment on storage
Case: `mode-eval-uncaches-environment`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** `--mode eval` in a shell line.

**Cause.** Scripts and lines were searched for words such as `eval`.

**Fix.** That search is deleted. See [only-the-program](../only-the-program.md).

**Test.** `TestWithNoFlagOnlyTheProgramsEnvironmentIsCached`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
