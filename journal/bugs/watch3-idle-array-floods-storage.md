# Each idle job with a tree in place asked storage ten times a second

Case: `watch3-idle-array-floods-storage`. Section: 9. Status: fixed.

**Found by** an independent tester (a model) of the ranks' watcher and other fixes.

**How it showed.** Ten idle jobs made 1,020 operations in 10 s, so an array of 200 would take all of storage.

**Cause.** [A partial fix](inplace_outage_other_code.md) looked for outages ten times as often, whatever the job's size.

**Fix.** No node asks more than once a second. So a job of one node again misses an outage of under a second.

**Test.** `TestAJobOfOneNodeAsksAboutItsTreeOnlyOnceASecond`, seen to fail.

**Tried and wrong.** Nothing else was tried.
