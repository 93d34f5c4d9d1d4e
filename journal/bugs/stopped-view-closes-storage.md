# If `treecache-view` was stopped during a job, later jobs found nothing under `/treecache`

Case: `stopped-view-closes-storage`. Group: `site-gaps`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** `/treecache/shared` stayed an empty directory of root's.

**Cause.** The service removes its binds while a job has the prefix, and only the service made them again.

**Fix.** The site helper makes them before it leaves. If it has died too, the epilog runs `site view --once` after 2 s.

**Test.** `TestStorageComesBackAfterAJobThoughTheViewsServiceWasStopped`.
