# With `--software .`, a package from `pip install -e` no longer finds its git repository, so the job records no commit
Case: `user-editable-package-loses-git`. Group: `past-the-cache`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The job recorded "commit unknown".

**Cause.** A package in place is a mount point, where git stops its search.

**Fix.** Ranks get `GIT_DISCOVERY_ACROSS_FILESYSTEM=1` if anything is in place, unless the user has set it. The manual names the effect of inode numbers on `git diff-index`.

**Test.** `TestWhichPathsGainThePrefix` failed without the fix. The case is right 5 of 5.
