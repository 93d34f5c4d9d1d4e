# With `{treecache}` in `PATH`, `run` started the system's `mpirun` and not the environment's

Case: `launch3-prefix-path-runs-other-launcher`. Section: 7. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** The job exited 0, with another MPI.

**Cause.** `run` sought the launcher on its own `PATH`, which still had the mark.

**Fix.** On one of the job's hosts it fills that in first. On a login node the prefix cannot be searched. A command that only such a directory has is still refused, as not found.

**Test.** `TestALauncherIsSoughtOnAPathThatHasThePrefix`, seen to fail.

**Tried and wrong.** Nothing else was tried.
