# `srun --chdir {treecache}$PWD` turned the same path in other options into "/"
Case: `clients-chdir-rewrites-other-option`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** With `--export=ALL,DATA={treecache}$PWD`, ranks got `DATA=/`, found no input, and exited 0.

**Cause.** srun is given "/" as its directory, and that was done to every word that ended with the path.

**Fix.** The parser notes which word holds the directory, and only that is changed.

**Test.** `TestOnlyTheWorkingDirectoryIsChanged`, and `TestSrunsDirectoryIsTheOnlyWordThatIsRewritten`, seen to fail without the fix.
