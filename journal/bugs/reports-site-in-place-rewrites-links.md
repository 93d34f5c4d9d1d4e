# At a site, an absolute symlink in a directory in place gained the prefix
Case: `reports-site-in-place-rewrites-links`. Group: `site-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** A job read its own old results through it.

**Cause.** A link was left unchanged only for callers in another mount namespace than the front's.

**Fix.** With the site's prefix, it is unchanged for all.

**Cost.** Its target is read from storage, as with no installation.

**Test.** `TestALinkInACoverIsUnchanged`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
