# After one task's error, a brief cut under a later task cancelled the whole job

Case: `farm-old-error-makes-cut-cancel-job`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** In a farm, a node was cut off for 15 s while a task read there. The batch job was cancelled, but only if an earlier task had had an error.

**Cause.** The launcher's ruling that it has no command to fail stays in its orders. An agent took that for the answer to a new error, whose own ruling had not come.

**Fix.** The job is ended only if the launcher has left, or has ruled on every run of the process.

**Test.** `TestAnEarlierErrorsRulingEndsNoJobForARunThatMayYetFail`.
