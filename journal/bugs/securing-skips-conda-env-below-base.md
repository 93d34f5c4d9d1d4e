# An environment below a cached conda base was never secured

Case: `securing-skips-conda-env-below-base`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The log said that all was secured, and a hard link then killed the ranks.

**Cause.** Only the outermost environment counted as the job's, and those inside it were skipped as others.

**Fix.** Securing now uses [the root's one walk](../long-jobs.md#one-walk).

**Test.** `TestALongJobSecuresItsOwnEnvironmentsWholeAndNothingElse`.
