# Since 1afbab37, the cache cannot start if one --exclude leads by a symlink into another
Case: `exclude-twice-by-link-stops-mount`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** "too many levels of symbolic links".

**Cause.** The first fix of [`user-exclude-ignored`](user-exclude-ignored.md) walked through one of its own symlinks.

**Fix.** Exclusions beside software are compared with their parents resolved, and only the outermost count.

**Test.** `TestAnExclusionBesideSoftwareIsNeitherAmongInputNorInsideAnother` failed without the fix. The case is right 5 of 5.
