# An `--exclusive` job in a partition with `OverSubscribe=YES` silently got no cache
Case: `site-exclusive-job-in-open-partition-gets-no-cache`. Group: `later`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Ranks read `old` and then `new` under `/treecache`, and the job completed.

**Cause.** The prolog treated `YES` like `FORCE`.

**Fix.** In such a partition it goes by the job's own `OverSubscribe`.

**Test.** `TestAnExclusiveJobHasWholeNodesWhereOthersMayShare`. The case was right 5 times of 5 on Slurm 22.05 and on 24.11.
