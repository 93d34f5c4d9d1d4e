# Securing counted each compiled source as a whole MiB

Case: `securing-counts-each-source-as-a-mib`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A real PyTorch environment stopped at 19,289 of 47,716 files, so a later `conda create` killed the job.

**Cause.** Each chunk counted as a MiB, and a `.py` beside a `__pycache__` is a chunk however small.

**Fix.** Securing now uses [the root's one walk](../long-jobs.md#one-walk).

**Test.** `TestALongJobSecuresItsOwnEnvironmentsWholeAndNothingElse`.
