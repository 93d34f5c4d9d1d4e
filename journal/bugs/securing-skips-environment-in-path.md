# An environment below a `--path` was never secured

Case: `securing-skips-environment-in-path`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--path .`, a later hard link in the project's venv killed the ranks.

**Cause.** Securing skipped all that lay within named input, and not only input within an environment.

**Fix.** Securing now uses [the root's one walk](../long-jobs.md#one-walk).

**Test.** `TestALongJobSecuresItsOwnEnvironmentsWholeAndNothingElse`.
