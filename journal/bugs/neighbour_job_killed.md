# One job's end killed another's rank
Case: `neighbour_job_killed`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of 4be865c.

**How it showed.** Two jobs each had a private `/tmp`, and the same `--dir`.

**Cause.** Ranks were known by the prefix's name alone.

**Fix.** A process is a node's only if that name leads to the node's own mount for it.

**Test.** `TestAJobsEndSparesAnotherThatHasTheSameNameInAPrivateDirectory`. The case fails at 4be865c, and passes from 4bc25d9, which brought the fix.
