# The documented restart of the view makes input "missing" for a moment to jobs on shared nodes, which exit 0
Case: `site-view-restart-hides-input`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**Kind.** A wrong answer with exit 0, after a documented command. The fix of `site-view-restart-cuts-off-shared-job` covers only working directories.

**Promise.** S2 (a saved path keeps working) and B4. centre.md says that a restart waits "on a node where a job is using `/treecache`".

**Trigger.** The service gets SIGTERM and is started again, by the unit's two lines; systemd itself is not run. A job on a shared node reads by absolute paths, with its working directory elsewhere.

**How it shows.** For some tens of milliseconds, opens give `EACCES` and then `ENOENT`. The job skips those and completes. 3 of 3 runs. If the old service gets SIGKILL it is right, 2 of 2.

**Cause.** `ServeView` (`attach/site/view.go`) unmounts the view on SIGTERM.

**Fix.** The service no longer removes the view. Each start brings it up to date, and removing the package unmounts it.

**Cost.** After `systemctl stop`, the view stays and later mounts are writable there, as they were after a crash. `doctor` says so. The changelog has the step.

**Test.** `TestOutsideJobsThePrefixIsStorageAndOpensNothing` now reads through the view between two services, where it expected `ENOENT`, and failed without the fix. The case is right in 5 of 5 runs. systemd itself was not run.
