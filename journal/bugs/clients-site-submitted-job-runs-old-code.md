# A job that a rank submitted ran old code under its own `treecache run`
Case: `clients-site-submitted-job-runs-old-code`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** It had inherited `/treecache` in `PYTHONPATH`, which led to its automatic cache.

**Cause.** At a site no shim took the prefix off again, and a launch that lacked `/treecache` left such paths as they were.

**Fix.** A rank notes which entries treecache has moved, and a shim for `sbatch` moves just those back. `/usr/bin/sbatch` passes that shim, as [elsewhere](sbatch-by-path-passes-prefix.md). A launch that lacks `/treecache` moves such paths to its own prefix.

**Test.** `TestAJobThatARankSubmitsKeepsOnlyThePrefixesThatTheUserTyped`. The case was right 5 times of 5.
