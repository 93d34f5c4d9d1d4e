# A preempted job lost its working directory under `/treecache`
Case: `reports-preempted-job-loses-its-directory`. Group: `site-view`. Status: fixed.

**Found by** an independent tester (a model) of 3cbe8d6.

**How it showed.** Relative paths found no input, and the job exited 0.

**Cause.** The service detached its binds when another job took the prefix.

**Fix.** It keeps a bind in which any process has its working directory. A directory that is only open does not count.

**Cost.** One look at each process. While a bind stays beneath a job, its prolog takes 2 s longer, and `df` starts its cache.

**Test.** `TestTheViewStaysUnderAProcessThatIsInsideIt`, which failed without the fix. The case was right 5 times of 5, on Slurm 24.11.
