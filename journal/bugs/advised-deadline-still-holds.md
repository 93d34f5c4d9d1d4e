# A job that is held for slow reads is advised a `--deadline` with which it is held again

Case: `advised-deadline-still-holds`. Status: fixed.

**Found by** an independent tester (a model) of [the hold's rule](../one-hold.md).

**How it showed.** 100 ranks were told 38 s, and with that 48 s.

**Cause.** The advice went by the time of a stat, which was not why the job was held.

**Fix.** Such a job is advised no deadline. One that is large by its ranks, on storage that also reads slowly, may still be held with the advised one.

**Test.** `TestAJobThatIsHeldForSlowReadsIsAdvisedNoDeadline`.
