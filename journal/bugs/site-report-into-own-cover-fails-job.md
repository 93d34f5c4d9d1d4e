# `--report` in a directory that a site cached in place failed a right job
Case: `site-report-into-own-cover-fails-job`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The write gave `EROFS` after all ranks had succeeded.

**Cause.** The file was checked before the cover was made, and written before it was removed.

**Fix.** Its directory is opened at the start, and the file is written there if its path has become read-only.

**Test.** `TestAReportIsWrittenBeneathItsLaunchsOwnCover`. The case was right 5 times of 5.
