# Since 1afbab37, a walk of cached input passes over a directory of --exclude, and the job exits 0
Case: `exclude-hides-input-from-walk`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Ranks found 3 of 6 files.

**Cause.** The first fix of [`user-exclude-ignored`](user-exclude-ignored.md) put a symlink at every exclusion.

**Fix.** Outside software there is one only with `--software`, and never in `--path`, `--preload` or a marked path.

**Test.** `TestAnExclusionBesideSoftwareIsNeitherAmongInputNorInsideAnother` failed without the fix. The case is right 5 of 5.
