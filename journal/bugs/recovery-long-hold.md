# `run` gave up on a hold for input that was making progress
Case: `recovery-long-hold`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of recovery.

**How it showed.** With `--path` and 2,000 ranks, a hold that needed 144 s ended at 2 minutes with "the cache did not start", and no rank ran.

**Cause.** Hosts say that they are ready only after the hold, and the start's timer was stopped only for `--preload`.

**Fix.** The root's status says when it holds ranks. While the start lasts, the launcher asks for the job's summary eight times in each `--start-timeout`, and sets the timer back whenever the root is holding. The root already ends a hold that has stalled. `--preload` is no special case now, so a launch with it whose nodes never find a root times out, where it waited for ever. It costs a summary every 15 s of a start that lasts so long, and from a login node a Slurm step for each.

**Test.** `TestAHoldDoesNotCountAgainstTheStartTimeout`, seen to fail without the fix.
