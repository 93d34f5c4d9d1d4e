# A rank whose program cannot be read ran the next match on `PATH`
Case: `hidden-process-runs-other-code`. Group: `verdict`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** It ran another helper and wrote its result.

**Cause.** `/proc` hides its environment and executable, so it was not known for a rank.

**Fix.** It is judged by its enrolment or its ancestors.

**Cost.** `TREECACHE_PLAIN_ERRORS=1` must be set for such a process's parent or rank, since its own cannot be seen.

**Test.** `TestWhoIsKilledForAFailureInSoftware` asserted the opposite before, and now agrees with the tester's script, which failed without the fix. The case was right in 5 of 5 runs.
