# The advice named 31 flags
Case: `gpu-wrapper-modules`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** For a module's program behind a wrapper script.

**Cause.** It named each package that was left on storage.

**Fix.** It prints one line that covers all that is left. See [only-the-program](../only-the-program.md).

**Test.** `TestALaunchPrintsOneLineThatLeavesNothingOnStorage`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
