# The root node panicked every two minutes in a job with a snapshot, and no test noticed

Case: `snapshot-job-panics`. Status: fixed.

**Found by** an independent tester (a model). It is the same bug as [`securing-crashes-on-snapshot`](securing-crashes-on-snapshot.md).

**Cause.** `Root.resolve` gave a nil directory and no error for a saved tree, so each caller had to remember that case. The supervisor replaced the process, and no test ran a snapshot past the timer.

**Fix.** `resolveLive` gives a directory or an error, and `resolve` gives only a path. [No test passes over a crash](../hidden-crashes.md) any more.

**Tests.** `TestSecuringPassesOverASavedEnvironment`, and `TestEachKindOfLaunchOutlastsEveryTimer`.
