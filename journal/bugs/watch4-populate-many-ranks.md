# The populating calls of many ranks that `/proc` hides do not end in time

Case: `watch4-populate-many-ranks`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the fixes to watchers, frozen nodes and populating calls.

**How it showed.** 32 ranks of an execute-only program mapped one input with `MAP_POPULATE` on a node that was cut off. Their calls took over 60 s.

**Cause.** A fix of [`steps3-populate-still-hangs`](steps3-populate-still-hangs.md) had each thread fail 1,000 times, and they take turns at the page.

**Fix.** That fix was undone, since it killed readers. The present one takes 17 failures of each thread.

**Test.** `TestThePopulatingCallsOfProcessesThatProcHidesEnd` has 32 processes. In 5 runs of the case, all calls ended after 25 to 27 s.
