# With `hidepid=2`, a populating call that `/proc` hides never ends

Case: `watch4-populate-hidepid`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the fixes to watchers, frozen nodes and populating calls.

**How it showed.** A process that is not dumpable mapped a changed file with `MAP_POPULATE`, and was still in the call after 60 s.

**Cause.** That of [`steps3-populate-still-hangs`](steps3-populate-still-hangs.md). Also, `hidepid=2` gives `ENOENT` for such a process, so `caller.program` does not identify it and it is never killed.

**Tried.** It was found against a fix of that bug which has been undone, since it killed readers. A new one must allow for this, and must never signal caller 0, which gives `ENOENT` too.

**Fix.** That of the same bug, which needs nothing from `/proc`.

**Test.** `TestPopulatingCallsEndThoughProcDoesNotShowThatTheirProcessesExist`. The case was right in 5 of 5 runs.
