# If a node freezes as a step starts, a rank can wait for the thaw

Case: `watch4-freeze-as-step-starts`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the fixes to watchers, frozen nodes and populating calls.

**How it showed.** The first of 32 ranks was refused after 22 s. The others still waited after 60 s.

**Cause.** They were queued for the watcher that the first would have started. After 5 s they took it for slow, and went on with nothing to watch the front.

**Fix.** In part. A rank whose watcher has not answered asks the front again, and is refused if that is frozen. All 32 then ended within 27 s, in 17 runs of 19.
What is left: if the front had already read a rank's `statfs` when it froze, the rank is refused but cannot exit, since Linux holds that thread in `request_wait_answer` until the thaw.
Only the end of the front or of the mount would free it, and no watcher has started yet. To let a refused rank do that was not tried.

**Test.** `TestARankThatWaitsForItsWatcherAsTheNodeFreezesIsRefused`, seen to fail.
