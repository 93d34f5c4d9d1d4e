# With `--software . --path data`, the input was never preloaded

Case: `hold-skips-input-below-software`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With the manual's own line, 400 ranks were not held, and about 135 reads gave `EIO` with no fault.

**Cause.** `Root.inputs` dropped every `--path` that lay within cached software.

**Fix.** It drops only a path that is itself software, or lies in an environment.

**Cost.** Such a job now waits for its input if it is large, and fetches it ahead if it is small, like any other.

**Test.** `TestAPathAmongTheJobsOwnCodeIsInput`.
