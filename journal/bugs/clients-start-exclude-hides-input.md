# After `start --software . --exclude DIR`, a step's walk of its input passes over DIR, and the job exits 0
Case: `clients-start-exclude-hides-input`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).


**How it showed.** `os.walk` found 2 of 4 files. 3cbe8d6 was right.

**Cause.** An exclusion outside software became a symlink unless the flags or the first command named it as input, and `start` has no command.

**Fix.** It becomes one only if its parent also holds a directory of `--software`.

**Cost.** An exclusion further away, such as `../out/run1`, is read-only under the prefix, as in 3cbe8d6: see [`exclude-among-input-ignored`](exclude-among-input-ignored.md).
A later step that walks the very directory which holds both still passes over the link, where 3cbe8d6 did not: see [`excluded-directory-is-skipped`](excluded-directory-is-skipped.md). Neither was run.

**Test.** `TestAnExclusionBesideSoftwareIsNeitherAmongInputNorInsideAnother` failed without the fix. The case is right 5 of 5.
