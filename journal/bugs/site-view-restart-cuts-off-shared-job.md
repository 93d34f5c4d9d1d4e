# A restart of the view cut jobs off from their working directory
Case: `site-view-restart-cuts-off-shared-job`. Group: `site-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Relative paths found no input, and the job exited 0.

**Cause.** The service detached its binds as it ended.

**Fix.** It keeps a bind in which any process has its working directory. A directory that is only open does not count.

**Cost.** One look at each process. While a bind stays beneath a job, its prolog takes 2 s longer, and `df` starts its cache.

**Test.** `TestTheViewStaysUnderAProcessThatIsInsideIt`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
