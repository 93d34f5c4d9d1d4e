# The cache denies a path on a node's own disk, the ranks find no input, and the job exits 0

Case: `steps2-local-disk-denial-exits-0`. Section: 8. Status: fixed.

**Found by** an independent tester (a model) of the launcher's fixes.

**How it showed.** Input was staged in `/tmp` and read by the prefix. `glob` found nothing, and the job exited 0.

**Cause.** What the job is not served gave `EACCES`, which counts as storage's own answer.

**Fix.** The mount asks its own machine whether the user could read that path. If so it gives `EIO`, which fails the job.

**Test.** `TestAFileOfTheNodesOwnThatTheCacheWithholdsFailsTheJob`, seen to fail.

**Tried and wrong.** To fail for every such path would fail good jobs, since Python and the loader probe names there that do not exist. An exception for the ranks' wrapper was written and removed: a launch refuses software on a node's own disk.
