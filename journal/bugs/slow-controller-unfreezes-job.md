# A frozen job ran live code while Slurm's controller was silent
Case: `slow-controller-unfreezes-job`. Group: `records`. Status: fixed.

**Found by** an independent tester (a model) of a7cbcbe9.

**How it showed.** At a site, a script set `XDG_CACHE_HOME`, and the controller was paused for 14 s. The job ran the live environment, and exited 0.

**Cause.** After 3 s of silence, a job whose present variables led to no store was taken for an ordinary one.

**Fix.** Silence fails the launch, after a minute, or 20 s for an automatic cache. A site's prolog passes the comment on, so a job with a mark or with no comment does not ask. A job whose comment was replaced also looks in the stores that its ancestors' variables and its home lead to.

**Test.** `TestSilenceNeverMeansThatAJobIsNotFrozen`, `TestAJobWithANewCommentAndANewCacheHomeFindsItsRecord` and `TestAtASiteAJobKnowsWhetherItIsFrozenWithoutAsking`.
