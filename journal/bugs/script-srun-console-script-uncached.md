# The launch said that a step was cached, and it was not
Case: `script-srun-console-script-uncached`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** `srun pytest` in a script cost a node that was not the root as much as with no cache. It now costs 6 operations, for 908.

**Cause.** Only a command on `run`'s own line had its `#!` interpreter moved.

**Fix.** Each rank reads its own program's `#!` line. See [only-the-program](../only-the-program.md).

**Test.** `TestACondaEnvironmentIsFoundAndNeedsNoNamespace`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
