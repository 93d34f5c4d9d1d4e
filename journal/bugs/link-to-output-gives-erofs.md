# A hard link from the prefix into output behind a symlink in place gave `EROFS`, and not `EXDEV`
Case: `link-to-output-gives-erofs`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Cause.** The fix of `tools-snapshot-link-reads-live` gave a symlink the prefix if either of a call's two paths had it. Programs copy a file only after `EXDEV`.

**Fix.** If only one path names the symlink, that one decides.

**Test.** `TestOfACallsTwoPathsALinkGoesByTheOneThatNamesIt` fails without the fix. It has no script; `ln` in a real job gives `EXDEV` in 5 of 5 runs.
