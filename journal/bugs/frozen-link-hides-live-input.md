# Input that `--path` named through a symlink in frozen code was that of the submission

Case: `frozen-link-hides-live-input`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `data` was moved from `january` to `february` while the job waited. Ranks read January's, with exit 0.

**Cause.** Only the end of the input's path was left live.

**Fix.** So is each symlink on the way to it.

**Test.** `TestAFrozenJobIsPlannedFromNoLiveFile`.
