# `--exclude DIR` is accepted and does nothing if DIR is beside the code, or is a symlink in a directory that was reached by a symlink
Case: `user-exclude-ignored`. Group: `past-the-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Through `__file__`, a new checkpoint was missing and a write gave `EROFS`.

**Cause.** Only names within the real path of a tree of software got their symlink to storage.

**Fix.** Each name is also recorded with its parent resolved. With `--software`, one beside the code gets its symlink too. [One among input](exclude-among-input-ignored.md) does not.

**Wrong guesses.** A symlink for every exclusion [hid input](exclude-hides-input-from-walk.md) and [could loop](exclude-twice-by-link-stops-mount.md).

**Test.** `TestAnExcludedDirectoryIsWritableBesideTheCodeAndBehindSymlinks` failed without the fix. The case is right 5 of 5.
