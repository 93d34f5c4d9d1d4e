# A reader that `/proc` hides is killed for its 1,000th error

Case: `watch4-hidden-reader-killed`. Section: 10. Status: fixed.

**Found by** an independent tester (a model) of the fixes to watchers, frozen nodes and populating calls.

**How it showed.** An execute-only program with `TREECACHE_PLAIN_ERRORS=1` went round 20 inputs, and skipped one that had changed. It mapped nothing, but was killed for trying for ever to map that file.

**Cause.** The fix of [`steps3-populate-still-hangs`](steps3-populate-still-hangs.md) took a streak of failures on one page for a populating call.

**Fix.** That fix is undone, and its bug is open again.

**Test.** `TestAReaderThatProcHidesOutlivesAnyNumberOfErrors`, seen to fail.
