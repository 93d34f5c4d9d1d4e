# After `start`, a second step of unwrapped ranks exited 0 after the same error
Case: `clients-start-second-error-exits-0`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** The retry of a failed `--multi-prog` step read nothing, and succeeded.

**Cause.** A node passed on only its first error until a wrapped rank came.

**Fix.** The mount asks about every error. See [the rule](../errors-need-a-reporter.md).

**Cost.** None measured.

**Test.** No test has unwrapped ranks. The nearest is `TestARunFailsForTheErrorsOfItsTimeOnAnyNode`, which failed without the fix. The case was right in 5 of 5 runs.
